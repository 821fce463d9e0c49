// Each function turns part of a snapshot into elements.

import { bar, dot, el, styled } from "./dom.js";
import { bytes, count, duration, percent, plural, sum } from "./format.js";

const CONTROLLER_COLOURS = { voting: "running", catching_up: "fetching", down: "trouble" };
const dim = (text) => el("span.dim", text);
const row = (...parts) => el(".row", ...parts);
const phrases = (...parts) => parts.filter(Boolean).join(" · ");
const orElse = (items, text) => (items.length ? items : [el("p.empty", text)]);

function name(text) {
  return Object.assign(el("span.name", text), { title: text });
}

function versionButton(version, focused, spec, ...children) {
  const button = el(`button.${spec}`, ...children);
  button.dataset.version = version;
  button.setAttribute("aria-pressed", version === focused);
  return button;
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
  sum(machines, ({ work }) => sum(work, (one) => (one.phase === "fetching" ? one.bytes_per_s : 0)));

export function totals(machines, rates) {
  const all = (key) => sum(machines, (machine) => machine[key]);
  const inState = (...states) => machines.filter(({ state }) => states.includes(state)).length;
  const tile = (label, figure, note, chart) => el(".card", dim(label), el(".figure", figure, dim(note)), chart);
  const [ready, lost, held] = [inState("ready"), inState("silent", "dead"), inState("cordoned", "draining")];
  const [running, waiting, busy] = [all("running"), all("waiting"), all("gpus") - all("free_gpus")];
  const peak = Math.max(1, ...rates);
  const history = el(".history", ...rates.map((rate) => styled(el("span"), { height: `${(100 * rate) / peak}%` })));
  return [
    tile("Machines ready", count(ready), `of ${count(machines.length)}`,
      bar(machines.length, [ready, "running"], [held, "held"], [lost, "trouble"])),
    tile("Servers running", count(running), waiting ? `${count(waiting)} on the way` : "",
      bar(running + waiting, [running, "running"], [waiting, "fetching"])),
    tile("GPUs in use", percent(busy, all("gpus")), `${count(busy)} of ${count(all("gpus"))}`,
      bar(all("gpus"), [busy, "running"])),
    tile("Disks", percent(all("used_bytes"), all("disk_bytes")),
      `${bytes(all("used_bytes"))} in ${plural(all("copies"), "copy", "copies")}`,
      bar(all("disk_bytes"), [all("used_bytes"), "copy"])),
    tile("Transfers", `${bytes(rates.at(-1))}/s`, "", history),
  ];
}

export function bursts(items, machines, focused) {
  const item = (burst) => {
    const work = machines.flatMap((machine) =>
      machine.work.filter(({ version, phase }) => version === burst.version && phase === "fetching"));
    const rate = sum(work, (one) => one.bytes_per_s);
    const left = sum(work, (one) => one.total_bytes - one.done_bytes);
    const fromOrigin = work.filter(({ sources }) => sources.includes("origin")).length;
    const whole = burst.replicas || work.length;
    const done = burst.replicas ? burst.ready + burst.progress : sum(work, (one) => one.done_bytes / (one.total_bytes || 1));
    return versionButton(burst.version, focused, "item",
      row(name(burst.version), el("span", percent(done, whole))),
      bar(whole, [burst.ready, "running"], [done - burst.ready, "fetching"]),
      row(
        dim(burst.replicas ? `${count(burst.ready)} of ${plural(burst.replicas, "replica")} ready` : "Warming ahead"),
        dim(phrases(burst.replicas && `${duration(burst.age_s)} so far`, rate && `about ${duration(left / rate)} left`))),
      work.length > 0 && row(
        dim(phrases(`${plural(work.length, "machine")} fetching`, fromOrigin && `${count(fromOrigin)} from the origin`)),
        dim(`${bytes(rate)}/s`)),
      burst.reason && el("span.warning", burst.reason.message));
  };
  return orElse(items.map(item), "No start is waiting and nothing is being fetched.");
}

export function deployments(items, focused) {
  const item = ({ name: title, version, replicas, counts, up_to_date, halted, reason }) => {
    const old = Math.max(0, (counts.running ?? 0) - up_to_date);
    const coming = (counts.queued ?? 0) + (counts.placed ?? 0);
    return versionButton(version, focused, "item",
      row(name(title), el("span", `${count(up_to_date)} / ${count(replicas)}`)),
      bar(Math.max(replicas, up_to_date + old + coming), [up_to_date, "running"], [old, "copy"], [coming, "fetching"]),
      row(el("span.name.dim", version), dim(phrases(halted && "halted", old && `${count(old)} outdated`, coming && `${count(coming)} on the way`))),
      reason && el("span.warning", reason.message));
  };
  return orElse(items.map(item), "None. Make one with weightline scale.");
}

export function versions(items, matching, focused) {
  if (!items.length) return orElse([], "No version to show.");
  const item = ({ version, bytes: size, copies, running, note }) =>
    versionButton(version, focused, "item.columns",
      row(name(version), note && el("span.warning", note)), dim(bytes(size)), el("span", count(copies)), el("span", count(running)));
  return [
    el(".item.columns", ...["Name", "Size", "Copies", "Servers"].map(dim)),
    ...items.map(item),
    ...(matching > items.length ? [el("p.empty", `The busiest ${count(items.length)} of ${count(matching)}. Filter to find others.`)] : []),
  ];
}

export function summary(machine) {
  const describe = ({ version, phase, done_bytes, total_bytes, sources }) =>
    el("span.warning", `${phase} ${version}: ${percent(done_bytes, total_bytes)}`, sources.length > 0 && ` from ${sources.join(", ")}`);
  return [
    row(name(machine.name), dim(`rack ${machine.rack} · ${machine.state}`)),
    dim(`${plural(machine.running, "server")} · ${machine.free_gpus} of ${plural(machine.gpus, "GPU")} free`),
    dim(`${plural(machine.copies, "copy", "copies")} · ${bytes(machine.used_bytes)} of ${bytes(machine.disk_bytes)}`),
    ...machine.work.map(describe),
  ];
}

export function machineDetail(machine, { labels, starts, versions }, focused) {
  const start = ({ id, version, state, endpoint }) =>
    el(".item", row(name(version), el("span", state)), row(el("span.name.dim", id), dim(endpoint ?? "")));
  const labelText = Object.entries(labels).map((pair) => pair.join("=")).join(" · ");
  return [
    el(".item", ...summary(machine), labelText && el("span.name.dim", labelText)),
    ...starts.map(start),
    ...versions.map((version) => versionButton(version, focused, "item", row(name(version), dim("on disk")))),
  ];
}

export const legend = (entries) => entries.map(([colour, label]) => el("span", dot(colour), label));
