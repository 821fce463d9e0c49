// The Starts view: the chart of waits, the list of starts, and the explanation of one.

import { bar, dot, el, styled } from "./dom.js";
import { bytes, clock, count, percent, plural, seconds, sum } from "./format.js";
import { chosen, startsLink } from "./link.js";
import { dim, link, marked, name, orElse, phrases, row } from "./parts.js";

const STATE_COLOURS = {
  queued: "fetching", placed: "starting", running: "running", failed: "trouble", lost: "trouble", refused: "trouble",
};
const PHASE_COLOURS = { fetching: "fetching", verifying: "copy", pinning: "held", starting: "starting" };
const SOURCES = { memory: "In memory", disk: "On disk", peer: "On a peer", origin: "At the origin" };
const GRID = [0.01, 0.1, 1, 10, 60, 600, 3600, 86400, 604800];

const state = (start) => el("span.state", dot(STATE_COLOURS[start.state] ?? "held"), start.state);
const waited = (start, now) => Math.max(0, (start.running_at ?? start.ended_at ?? now) - (start.wanted_at ?? start.created_at));
const holder = ({ owner, deployment }) => (owner ? `Pod ${owner.namespace}/${owner.name}` : deployment && `Deployment ${deployment}`);
const where = ({ site, machine, members }) => phrases(site, `${machine ?? ""}${members.length ? ` +${members.length - 1}` : ""}`);
// This console has only its own site's machines.
const machineLink = (machine, isHere) => machine && (isHere ? link({ view: "fleet", machine }, "", machine) : machine);
const doing = ({ phase, base }) => (base ? `rebuilding from ${base}` : phase);
const reasonText = ({ code, message }) => `${message} [${code}]`;

// Most reasons lack their subject, which is one machine.
const ruledOut = ({ count: machines, why }) =>
  /^(has|is|does) /.test(why) ? `${machines > 1 ? "Each of " : ""}${plural(machines, "machine")} ${why}` : `${plural(machines, "machine")}: ${why}`;

export function figures({ overall, reasons }) {
  const figure = (label, value) => el("div", dim(label), el(".figure", value));
  return [
    figure("p50", seconds(overall.p50)), figure("p99", seconds(overall.p99)), figure("Longest", seconds(overall.longest)),
    figure("Became ready", count(overall.count)), figure("Failed", count(sum(Object.values(reasons), (n) => n))),
  ];
}

// The scale is logarithmic, because warm and cold starts are a thousand times apart.
export function chart({ columns, overall }) {
  const top = GRID.find((line) => line >= Math.max(1, overall.longest)) ?? overall.longest;
  const height = (wait) => `${Math.max(0, (100 * Math.log(wait / GRID[0])) / Math.log(top / GRID[0]))}%`;
  const column = ({ since, waits, unserved }) => Object.assign(
    el(".column",
      ...(waits.count ? ["p99", "p50"].map((key) => styled(el(`span.${key}`), { height: height(waits[key]) })) : []),
      unserved > 0 && el("span.unserved")),
    { title: phrases(clock(since), `${count(waits.count)} ready`,
      waits.count && `p50 ${seconds(waits.p50)}, p99 ${seconds(waits.p99)}`, unserved && `${count(unserved)} failed`) });
  const line = (wait) => styled(el(".gridline", dim(seconds(wait))), { bottom: height(wait) });
  return [
    el(".plot", ...GRID.filter((wait) => wait <= top).map(line), ...columns.map(column)),
    el(".axis", dim(clock(columns[0].since)), dim(clock(columns[columns.length >> 1].since)), dim("now")),
  ];
}

export function sources({ by_source }) {
  const item = ([source, label]) => {
    const { count: starts, p50, p99 } = by_source[source];
    return el(".item.columns", el("span", label), ...[count(starts), seconds(p50), seconds(p99)].map((text) => el("span", text)));
  };
  const items = Object.entries(SOURCES).filter(([source]) => by_source[source]).map(item);
  if (!items.length) return orElse([], "No start became ready in this time.");
  return [el(".item.columns", ...["The copy was", "Starts", "p50", "p99"].map(dim)), ...items];
}

export function reasons(waits) {
  const item = ([code, starts]) =>
    link(startsLink({ show: "unserved", search: `code=${code}` }), "item", row(el("span.failure", code), el("span", count(starts))));
  return orElse(Object.entries(waits.reasons).map(item), "No start was refused, failed or lost in this time.");
}

export function list({ items, more, now }) {
  const byFailure = chosen.show === "unserved";
  const item = (start) => {
    const { progress, reason } = start;
    const note = reason
      ? el(start.ended_at ? "span.note.failure" : "span.note.warning", reason.message)
      : el("span.note.dim", progress ? `${doing(progress)} ${percent(progress.done_bytes, progress.total_bytes)}` : SOURCES[start.source] ?? "");
    return marked(link({ start: start.id }, "item.start",
      dim(clock(byFailure ? start.ended_at : start.created_at)), el("div", name(start.version), el("span.note.dim", holder(start) || start.id)), state(start),
      name(where(start)), el("span", start.state === "refused" ? "" : seconds(waited(start, now))), note), start.id === chosen.start);
  };
  const pages = [chosen.before && link({ before: "" }, "", "Newest"), more && link({ before: items.at(-1)?.id ?? "" }, "", "Older")];
  return [
    el(".item.start.titles", ...[byFailure ? "Ended" : "Requested", "Version", "State", "Machine", "Wait", "Reason, or where the copy was"].map(dim)),
    ...orElse(items.map(item), "No start matches."),
    el(".pages", ...pages.filter(Boolean)),
  ];
}

function member(each, isHere) {
  const { rank, machine, progress } = each;
  return row(
    el("span", dim(`Rank ${rank} `), machineLink(machine, isHere)),
    progress && dim(`${doing(progress)} ${percent(progress.done_bytes, progress.total_bytes)}`), state(each));
}

export function explanation({ start, decisions, seconds: taken, others, delays }, ownSite) {
  const isHere = !start.site || start.site === ownSite;
  const further = Object.entries(start.with ?? {});
  const section = (title, ...parts) => el(".item", el("h3", title), ...parts);
  const fact = (label, value) => (value ? el(".fact", dim(label), el("span", value)) : null);
  const phases = Object.entries(taken).filter(([phase]) => phase !== "running");
  const total = sum(phases, ([, spent]) => spent);
  const colour = (phase) => PHASE_COLOURS[phase] ?? "held";
  const { progress } = start;
  const attached = Object.entries(start.attachments ?? {});
  const title = start.running_at ? "Ready after" : start.ended_at ? "Never ready, ended after" : "Waiting for";
  return [
    el(".item",
      row(link({ view: "fleet", version: start.version }, "shrinks", name(start.version)), state(start)),
      start.reason && el(start.ended_at ? "span.failure" : "span.warning", reasonText(start.reason)),
      fact("Id", start.id), fact("Team", start.team), fact("For", holder(start)), fact("Requested", clock(start.wanted_at ?? start.created_at)),
      fact("Ended", start.ended_at && clock(start.ended_at)),
      fact("Site", start.site), fact("Machine", machineLink(start.machine, isHere)),
      ...further.map(([title, version]) => fact("With", `${title} = ${version}`)),
      fact("Reloading", start.next_version && `to ${start.next_version}`), fact("Reloaded", start.reloaded_at && clock(start.reloaded_at)),
      fact(further.length ? "Farthest copy" : "Copy was", SOURCES[start.source]), fact("Runtime", start.runtime), fact("Endpoint", start.endpoint),
      fact("Further ports", Object.entries(start.ports ?? {}).map((each) => each.join(" ")).join(", ")),
      fact("Priority", (start.priority || start.preemptible) && phrases(`${start.priority}`, start.preemptible && "preemptible")),
      fact("Now", progress && `${doing(progress)}, ${bytes(progress.done_bytes)} of ${bytes(progress.total_bytes)}`)),
    start.members.length > 0 && section("Members", ...start.members.map((each) => member(each, isHere))),
    attached.length > 0 && section(plural(attached.length, "attachment"), ...attached.flatMap(([title, each]) =>
      [row(name(`${title} = ${each.version}`), dim(each.state)), each.reason && el("span.warning", reasonText(each.reason))])),
    phases.length > 0 && section(`${title} ${seconds(total)}`,
      bar(total, ...phases.map(([phase, spent]) => [spent, colour(phase)])),
      ...phases.map(([phase, spent]) => row(el("span.state", dot(colour(phase)), phase), el("span", seconds(spent))))),
    delays.length > 0 && section("What held it up",
      ...delays.map(({ reason, since, until }) => el("span.warning", `At least ${seconds(until - since)}: ${reasonText(reason)}`))),
    decisions.length > 0 && section("Why it went there", ...decisions.map((text) => el("span", text))),
    others.length > 0 && section("The other machines now",
      ...others.map((other) => el("span", `${ruledOut(other)} `,
        dim(`(${other.machines.slice(0, 5).join(", ")}${other.count > 5 ? ", …" : ""})`)))),
  ].filter(Boolean);
}
