// Each function turns part of a snapshot into elements.

import { bar, dot, el, styled } from "./dom.js";
import { bytes, clock, count, duration, inOrder, percent, plural, seconds, sum } from "./format.js";
import { chosen, startsLink } from "./link.js";
import { dim, link, marked, name, orElse, phrases, row } from "./parts.js";

const CONTROLLER_COLOURS = { voting: "running", catching_up: "fetching", down: "trouble" };
const ATTACHMENT_LOOKS = { attached: "span.dim", failed: "span.failure" };
const WINDOWS = { 900: "15 min", 3600: "hour", 86400: "day", 604800: "7 days" };
const MOST_HOLDERS = 300;
// The rate of the first bytes says little about the rest.
const TIMED_SHARE = 0.02;

const offersGpus = ({ state }) => state === "ready";
const closedGpus = ({ cordoned_gpus = [], set_aside_gpus = [] }) => new Set([...cordoned_gpus, ...set_aside_gpus]).size;

function versionLink(version, spec, ...children) {
  const current = version === chosen.version;
  return marked(link({ version: current ? "" : version }, spec, ...children), current);
}

export function catalog({ leader, controllers }) {
  const voting = controllers.filter(({ state }) => state === "voting").length;
  const pill = ({ name, state }) => {
    const note = state !== "voting" ? state.replace("_", " ") : name === leader && "leader";
    return el("span.pill", dot(CONTROLLER_COLOURS[state] ?? "held"), name, note && dim(note));
  };
  return [dim(`Catalog: ${voting} of ${controllers.length} voting`), ...controllers.map(pill)];
}

export const transferRate = (machines) =>
  sum(machines, ({ work }) => sum(work, (one) => (one.phase === "fetching" && !one.base ? one.bytes_per_s : 0)));

export function totals({ machines, further_members = 0 }, rates, waits) {
  // As in `weightline status`, only dead machines are left out, and only ready ones have free GPUs.
  const alive = machines.filter(({ state }) => state !== "dead");
  const all = (key, among = alive) => sum(among, (machine) => machine[key]);
  const inState = (...states) => machines.filter(({ state }) => states.includes(state)).length;
  const parts = (label, figure, note, chart) => [dim(label), el(".figure", figure), el("span.note.dim", note), chart];
  const tile = (...given) => el(".card", ...parts(...given));
  const unready = ["silent", "dead", "set aside", "cordoned", "draining"].map((state) => inState(state) && `${count(inState(state))} ${state}`);
  const [running, doubted, waiting, reloading, standbys] = ["running", "in_doubt", "waiting", "reloading", "standbys"].map((key) => all(key, machines));
  const closed = sum(alive, closedGpus);
  const busy = all("gpus") - all("free_gpus") - closed;
  const unavailable = closed + all("free_gpus") - all("free_gpus", machines.filter(offersGpus));
  const peak = Math.max(1, ...rates);
  const history = el(".history", ...rates.map((rate) => styled(el("span"), { height: `${(100 * rate) / peak}%` })));
  const failed = waits && sum(Object.values(waits.reasons), (starts) => starts);
  const span = WINDOWS[waits?.window_s ?? chosen.window];
  return [
    link(startsLink({ show: "slowest" }), "card",
      ...parts(`p99 wait, last ${span}`, seconds(waits?.overall.p99 ?? null),
        waits?.overall.count ? `p50 ${seconds(waits.overall.p50)} · ${plural(waits.overall.count, "start")}` : "")),
    link(startsLink({ show: "unserved" }), failed ? "card.alarm" : "card",
      ...parts(`Failed, last ${span}`, waits ? count(failed) : "–", "refused, failed or lost")),
    tile("Machines ready", count(inState("ready")), phrases(`of ${count(machines.length)}`, ...unready),
      bar(machines.length, [inState("ready"), "running"], [inState("cordoned", "draining"), "held"],
        [inState("set aside"), "aside"], [inState("silent", "dead"), "trouble"])),
    tile("Servers running", count(running),
      phrases(further_members && `in ${plural(running - further_members, "replica")}`, waiting && `${count(waiting)} on the way`,
        reloading && `${count(reloading)} reloading`, standbys && plural(standbys, "standby"), doubted && `${count(doubted)} not answering`),
      bar(running + waiting + reloading + doubted, [running, "running"], [waiting, "fetching"], [reloading, "starting"], [doubted, "trouble"])),
    tile("GPUs in use", percent(busy, all("gpus")), phrases(`${count(busy)} of ${count(all("gpus"))}`, unavailable && `${count(unavailable)} more unavailable`),
      bar(all("gpus"), [busy, "running"], [unavailable, "held"])),
    tile("Disks", percent(all("used_bytes"), all("disk_bytes")),
      `${bytes(all("used_bytes"))} in ${plural(all("copies"), "copy", "copies")}${all("fetches") ? ` and ${plural(all("fetches"), "fetch", "fetches")}` : ""}`,
      bar(all("disk_bytes"), [all("used_bytes"), "copy"])),
    tile("Transfers", `${bytes(rates.at(-1))}/s`, "", history),
  ];
}

export function bursts(items, machines) {
  const fetches = machines.flatMap(({ name: machine, work }) => work.map((one) => ({ ...one, machine }))).filter(({ phase }) => phase === "fetching");
  const item = ({ version, ready, in_doubt = 0, waiting, failed, progress, age_s, eta_s, reason, failure, copies = 0, fetches: coming = 0, loading = 0, further = [], elsewhere, for_others }) => {
    const replicas = ready + in_doubt + waiting + failed;
    const ended = replicas > 0 && !waiting;
    const work = ended ? [] : fetches.filter((one) => one.version === version || further.includes(one.version));
    const machinesWith = (test) => new Set(work.filter(test).map(({ machine }) => machine)).size;
    const rebuilding = machinesWith(({ base }) => base);
    const fromOrigin = machinesWith(({ sources }) => sources.includes("origin"));
    const purpose = loading ? `To be loaded by ${plural(loading, "replica")}` : for_others ? "For others" : "Warming ahead";
    const whole = replicas || copies + coming;
    const done = ready + copies + progress;
    // Having all the bytes is not success, so a burst never shows 100% while a replica waits.
    const share = percent(waiting ? Math.min(done, 0.995 * whole) : done, whole);
    const parts = [
      row(name(version), el("span", !ended && share, !ended && failed > 0 && " · ", failed > 0 && el("span.failure", `${count(failed)} failed`))),
      further.length > 0 && el(".row.dim", name(`with ${further.join(", ")}`)),
      bar(whole, [ready, "running"], [copies, "copy"], [progress, "fetching"], [failed, "trouble"]),
      row(
        dim(replicas ? `${count(ready)} of ${plural(replicas, "replica")} ready` : `${purpose}: ${count(copies)} of ${plural(whole, "copy", "copies")}`),
        dim(phrases(replicas && `${duration(age_s)} ${ended ? "ago" : "so far"}`, eta_s && progress >= TIMED_SHARE * (waiting || coming) && `about ${duration(eta_s)} left`))),
      elsewhere > 0 && dim(`${plural(elsewhere, "replica waits", "replicas wait")} in other sites`),
      work.length > 0 && row(
        dim(phrases(`${plural(machinesWith(Boolean), "machine")} fetching${elsewhere ? " here" : ""}`, fromOrigin && `${count(fromOrigin)} from the origin`, rebuilding && `${count(rebuilding)} from a delta`)),
        dim(`${bytes(sum(work, (one) => one.bytes_per_s))}/s`)),
      reason && el("span.warning", reason.message),
      failure && el("span.failure", failure.message),
    ];
    return failed ? link(startsLink({ show: "unserved", search: `version=${version}` }), "item", ...parts) : versionLink(version, "item", ...parts);
  };
  return orElse(items.map(item), "No start is waiting or has lately failed, and nothing is being fetched.");
}

export function deployments(items) {
  const earlier = ({ version, previous, served, serving, retired, set_at }) =>
    el(".row.dim", name(`${serving ? "serving" : previous ? "previous" : "earlier"} ${version}`),
      dim(phrases(serving && plural(serving, "replica"), retired && "retired", !served && "given up", set_at && clock(set_at))));
  const attachment = ({ name: alias, version, state, attached, wanted, reason }) => [
    el(".row.dim", name(`${alias} = ${version}`), el(ATTACHMENT_LOOKS[state] ?? "span.warning", `${state} ${count(attached)}/${count(wanted)}`)),
    reason && el("span.warning", reason.message),
  ];
  const item = ({ deployment: { name: title, version, replicas, counts, serving, up_to_date, halted, reason, ...more }, outgoing, releases = [], attachments = [], failed_attachments: failed, in_doubt: doubted }) => {
    const { canary, min_ready_s, serving_version, previous_version, priority, preemptible, reloading = 0 } = more;
    const old = serving - up_to_date;
    // Each version that has replicas is named once, with their count.
    const others = releases.slice(1).filter((each) => !(each.serving && outgoing[each.version]));
    const isNamed = (other) => outgoing[other] || others.some((each) => each.version === other);
    const coming = counts.queued + counts.placed;
    const notes = phrases(halted && "halted", more.machines > 1 && `${more.machines} machines each`, canary && `canary of ${count(canary)}`, min_ready_s > 0 && `ready after ${min_ready_s} s`, old && !canary && `${count(old)} outdated`,
      doubted && `${count(doubted)} not answering`, more.unconfirmed && `${count(more.unconfirmed)} unconfirmed`, more.attachments && plural(more.attachments, "attachment"),
      more.standby && `${count(more.standing_by)} of ${count(more.standby)} standing by`, more.activations && `${plural(more.activations, "activation")} saved ${seconds(more.saved_s)}`,
      more.reload && "reloads in place", reloading && `${count(reloading)} reloading`, coming && `${count(coming)} on the way`, priority && `priority ${priority}`, preemptible && "preemptible");
    return versionLink(version, "item",
      row(name(title), el("span", failed > 0 && el("span.failure", `${plural(failed, "attachment")} failed · `), `${count(up_to_date)} / ${count(replicas)}`)),
      bar(Math.max(replicas, counts.running + coming), [up_to_date, failed ? "trouble" : "running"], [old, "copy"], [coming + reloading, "fetching"], [doubted, "trouble"]),
      el(".row.dim", name(version)),
      notes ? dim(notes) : null,
      more.standby_reason && dim(`no more standbys: ${more.standby_reason.message}`),
      ...Object.entries(outgoing).map(([other, left]) => el(".row.dim", name(`replacing ${other}`), dim(`${count(left)} left`))),
      old > 0 && serving_version && serving_version !== version && !isNamed(serving_version) && el(".row.dim", name(`serving ${serving_version}`)),
      more.shared_cache && el(".row.dim", name(`cache ${more.shared_cache}`)),
      previous_version && previous_version !== serving_version && !isNamed(previous_version) && el(".row.dim", name(`previous ${previous_version}`)),
      ...others.map(earlier),
      ...attachments.flatMap(attachment),
      more.attachments > attachments.length && dim(`and ${count(more.attachments - attachments.length)} more`),
      reason && el("span.warning", reason.message));
  };
  return orElse(items.map(item), "None. Make one with weightline scale.");
}

export const teams = (items) => items.map(({ name: team, gpus: quota, used_gpus: used, preemptible_gpus: preemptible }) =>
  link(startsLink({ search: `team=${team}` }), "item",
    row(name(team), el(quota !== null && used > quota ? "span.warning" : "span", quota === null ? plural(used, "GPU") : `${count(used)} of ${plural(quota, "GPU")}`)),
    quota !== null && bar(Math.max(quota, used + preemptible), [used, "running"], [preemptible, "copy"]),
    (quota === null || preemptible > 0) && dim(phrases(quota === null && "no quota", preemptible && `${count(preemptible)} more preemptible`))));

export function holders(focus, machines, faded) {
  if (focus.exists === false) return orElse([], `No such version: ${focus.version}`);
  const [held, serving] = [new Set(focus.holders), new Set(focus.serving)];
  const found = machines.filter((machine) => held.has(machine.name) && !faded(machine));
  found.sort((a, b) => inOrder(a.name, b.name));
  const item = ({ name: machine, rack, state }) =>
    link({ machine }, "item.tight", row(name(machine), dim(phrases(rack, state !== "ready" && state, serving.has(machine) ? "serving" : "on disk"))));
  return [
    el(".item", row(name(focus.version), link(startsLink({ search: `version=${focus.version}` }), "", "Its starts")),
      dim(`${plural(held.size, "machine has", "machines have")} a verified copy.`),
      Boolean(focus.published) && dim(`Published by ${focus.published}`),
      found.length < held.size && dim(`Listed: the ${count(found.length)} that the search for a machine or rack finds.`)),
    el(".scrolls", ...found.slice(0, MOST_HOLDERS).map(item),
      found.length > MOST_HOLDERS && el("p.empty", `The first ${MOST_HOLDERS}. Find a machine or rack to see others.`)),
  ];
}

export function versions(items, matching) {
  if (!items.length) return orElse([], "No version to show.");
  const item = ({ version, bytes: size, copies, running, note, last_used_at, retained, base, delta_bytes, has_others }) =>
    versionLink(version, "item.columns",
      Object.assign(row(name(version), note ? el("span.warning", note) : has_others ? dim("used by others") : last_used_at && dim(`used ${duration(Math.max(0, Date.now() / 1000 - last_used_at))} ago`)), {
        title: phrases(!has_others && last_used_at && `last used ${new Date(last_used_at * 1000).toLocaleString()}`, retained && `the last ${plural(retained, "tag")} retained`),
      }),
      dim(bytes(size)), el("span", count(copies)), el("span", count(running)),
      base && el("span.dim.delta", `a delta of ${bytes(delta_bytes)} from ${base}`));
  return [
    el(".item.columns", ...["Name", "Size", "Copies", "Replicas"].map(dim)),
    ...items.map(item),
    ...(matching > items.length ? [el("p.empty", `The busiest ${count(items.length)} of ${count(matching)}. Filter to find others.`)] : []),
  ];
}

export function summary(machine) {
  const describe = ({ version, phase, done_bytes, total_bytes, sources, part, base }) =>
    el("span.warning", `${base ? "rebuilding" : phase} ${part == null ? "" : `part ${part} of `}${version}: ${percent(done_bytes, total_bytes)}`, (base || sources.length > 0) && ` from ${base || sources.join(", ")}`);
  return [
    row(name(machine.name), dim(`rack ${machine.rack} · ${machine.state}`)),
    dim(phrases(plural(machine.running + machine.reloading + machine.in_doubt, "server"), machine.reloading && `${count(machine.reloading)} reloading`, machine.standbys && plural(machine.standbys, "standby"), machine.has_others && "used by others",
      offersGpus(machine) ? `${machine.free_gpus} of ${plural(machine.gpus, "GPU")} free` : `${plural(machine.gpus, "GPU")}, none available`)),
    ...(machine.store_failure ? [el("span.failure", `its store has failed: ${machine.store_failure}`)] : []),
    ...(machine.set_aside_gpus ?? []).map((gpu) => el("span.failure", `GPU ${gpu} is set aside`)),
    ...(machine.cordoned_gpus ?? []).map((gpu) => el("span.warning", `GPU ${gpu} is cordoned`)),
    ...(machine.in_doubt ? [el("span.failure", `${plural(machine.in_doubt, "server")} not answering`)] : []),
    dim(`${plural(machine.copies, "copy", "copies")} · ${bytes(machine.used_bytes)} of ${bytes(machine.disk_bytes)}`),
    ...(machine.drain_by ? [dim(`to be empty by ${clock(machine.drain_by)}`)] : []),
    ...(machine.custody ? [dim(`${count(machine.custody)} in custody`)] : []),
    ...machine.work.map(describe),
  ];
}

export function machineDetail(machine, { labels, starts, versions, parts }) {
  const start = ({ id, version, state, endpoint, reason }) =>
    link(startsLink({ search: `machine=${machine.name}`, start: id }), "item",
      row(name(version), el("span", state)), row(el("span.note.dim", id), dim(endpoint ?? "")), reason && el("span.warning", reason.message));
  const labelText = Object.entries(labels).map((pair) => pair.join("=")).join(" · ");
  return [
    el(".item", ...summary(machine), labelText && dim(labelText)),
    ...starts.map(start),
    ...versions.map((version, at) =>
      versionLink(version, "item.tight", row(name(version), dim(parts[at] == null ? "on disk" : `part ${parts[at]} on disk`)))),
  ];
}

export const legend = (entries) => entries.map(([colour, label]) => el("span", dot(colour), label));
