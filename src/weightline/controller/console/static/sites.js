// The fleet's sites: how each fares, and the weights that pass between them.

import { bar, dot, el } from "./dom.js";
import { bytes, count, inOrder, plural, seconds, sum } from "./format.js";
import { chosen } from "./link.js";
import { dim, link, marked, name, orElse, phrases, row } from "./parts.js";

const ORIGIN = "origin";
const MOST_LISTED = 50;
const MOST_DRAWN = 300;
// A site sends its figures only every few seconds, so a rate is taken over this long.
const RATE_WINDOW_MS = 5000;
const RADIUS = 150;

let readings = [];

export const forget = () => (readings = []);

// Each flow as its receiver counts it, or as its sender does if the receiver has not said.
export function flowsAmong(sites, now) {
  const flows = new Map();
  const note = (from, to, amount) => flows.set(`${from} ${to}`, { from, to, amount, rate: 0 });
  for (const site of sites) for (const [to, amount] of Object.entries(site.sent_to)) note(site.name, to, amount);
  for (const site of sites) for (const [from, amount] of Object.entries(site.received_from)) note(from, site.name, amount);
  readings = [...readings.filter(({ at }) => now - at < RATE_WINDOW_MS), { at: now, flows }];
  const [{ at, flows: earlier }] = readings;
  if (now > at) {
    for (const [key, flow] of flows) flow.rate = (1000 * Math.max(0, flow.amount - (earlier.get(key)?.amount ?? 0))) / (now - at);
  }
  return [...flows.values()].sort((one, other) => other.rate - one.rate || other.amount - one.amount);
}

const colourOf = (site) =>
  site.removed || site.state !== "reachable" ? "trouble" : site.ready_machines < site.machines ? "fetching" : "running";
const isChosen = ({ from, to }) => !chosen.site || chosen.site === from || chosen.site === to;
const byRegion = (sites) => sites.toSorted((a, b) => inOrder(a.region ?? "", b.region ?? "") || inOrder(a.name, b.name));

export function table(sites) {
  if (!sites.length) return [el("p.empty", "This cluster is not a site of a fleet. ", el("code", "weightline site --help"), " says how to make it one.")];
  const titles = ["Site", "State", "Region", "Machines", "Free GPUs", "Round trip", "Received", "Sent"];
  const line = (site) => {
    const current = site.name === chosen.site;
    const notes = phrases(site.own && "this site", site.guest && "guest", site.fetches && plural(site.fetches, "fetch", "fetches"));
    return marked(link({ site: current ? "" : site.name }, site.state === "reachable" ? "item.site" : "item.site.away",
      el(".state", name(site.name), dim(notes)),
      el(".state", dot(colourOf(site)), site.removed ? "removed" : site.state),
      name(site.region ?? "–"),
      el("span", `${count(site.ready_machines)} of ${count(site.machines)}`),
      el("span", count(site.free_gpus), bar(site.gpus, [site.free_gpus, "running"])),
      // It is 0 until a new link has been timed.
      el("span", site.own ? "–" : seconds(site.round_trip_s || null)),
      el("span", bytes(site.received_bytes)),
      el("span", bytes(site.sent_bytes))), current);
  };
  const [away, near] = [false, true].map((wanted) => byRegion(sites).filter(({ state }) => (state === "reachable") === wanted));
  return [el(".item.site.titles", ...titles.map(dim)), ...away.map(line), ...near.map(line)];
}

export const totals = (sites) => [dim(phrases(
  plural(sites.length, "site"),
  plural(sum(sites, (site) => site.machines), "machine"),
  plural(sum(sites, (site) => (site.state === "reachable" ? site.free_gpus : 0)), "free GPU")))];

export function list(flows) {
  const shown = flows.filter(isChosen);
  const most = Math.max(...shown.slice(0, MOST_LISTED).map(({ amount }) => amount));
  const item = ({ from, to, amount, rate }) => el(".item.tight",
    row(name(`${from} → ${to}`), dim(phrases(rate && `${bytes(rate)}/s`, bytes(amount)))),
    bar(most, [amount, rate ? "fetching" : "copy"]));
  const rest = shown.length > MOST_LISTED ? [el("p.empty", `And ${count(shown.length - MOST_LISTED)} smaller ones. Click a site for its own.`)] : [];
  return orElse([...shown.slice(0, MOST_LISTED).map(item), ...rest], "No weights have crossed yet.");
}

function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [key, value] of Object.entries(attributes)) node.setAttribute(key, value);
  node.append(...children);
  return node;
}

// The sites stand in a ring around the origin. A line's dashes move towards the receiver while bytes flow.
export function ring(sites, flows) {
  if (!sites.length) return [];
  const places = new Map([[ORIGIN, { x: 0, y: 0 }]]);
  const marks = byRegion(sites).map((site, index) => {
    const degrees = (360 * index) / sites.length;
    const [x, y] = [Math.cos, Math.sin].map((part) => RADIUS * part((degrees * Math.PI) / 180));
    places.set(site.name, { x, y });
    const isLeft = x < -1;
    const turn = sites.length > 16 ? degrees + (isLeft ? 180 : 0) : 0;
    return shape("g", { transform: `translate(${x} ${y}) rotate(${turn})`, "font-size": sites.length > 60 ? 8 : 12 },
      shape("circle", { r: Math.min(7, 360 / sites.length), fill: `var(--${colourOf(site)})` }),
      shape("text", { x: isLeft ? -11 : 11, dy: "0.35em", "text-anchor": isLeft ? "end" : "start" }, site.name));
  });
  const drawn = flows.filter((flow) => isChosen(flow) && places.has(flow.from) && places.has(flow.to)).slice(0, MOST_DRAWN);
  const most = Math.max(1, ...drawn.map(({ amount }) => amount));
  const lines = drawn.toReversed().map(({ from, to, amount, rate }) => {
    const [a, b] = [places.get(from), places.get(to)];
    const bend = `${(a.x + b.x) / 3 + (b.y - a.y) / 10} ${(a.y + b.y) / 3 - (b.x - a.x) / 10}`;
    return shape("path", { d: `M ${a.x} ${a.y} Q ${bend} ${b.x} ${b.y}`, class: rate ? "moving" : "", "stroke-width": 0.5 + (3 * amount) / most });
  });
  const origin = [shape("circle", { r: 7, fill: "var(--held)" }), shape("text", { y: 22, "text-anchor": "middle", "font-size": 12 }, ORIGIN)];
  return [shape("svg", { viewBox: "-260 -205 520 410", role: "img", "aria-label": "Flows between sites" }, ...lines, ...marks, ...origin)];
}
