// Signing in, polling and the controls.

import * as controllers from "./controllers.js";
import { byId, el, show } from "./dom.js";
import { inOrder } from "./format.js";
import { chosen, linkTo, readLink } from "./link.js";
import { view } from "./looks.js";
import { FleetMap } from "./map.js";
import * as panels from "./panels.js";
import * as sites from "./sites.js";
import * as starts from "./starts.js";

const POLL_MS = 1000;
const OVERDUE_MS = 2000;
const TYPING_MS = 200;
const HISTORY = 60;

const map = new FleetMap(byId("map"));
const rates = Array(HISTORY).fill(0);
let snapshot = null;
let waits = null;
let hovered = "";
let typing = 0;
let opening = "";
let lastAsked = controllers.asked();

// Repeats one call while the page is visible. Each has its own loop, so a slow one holds up no other.
class Poller {
  #timer = 0;
  #latest = 0;

  constructor(options) {
    Object.assign(this, { everyMs: POLL_MS, get: controllers.get, overdue: () => this.#dim(true) }, options);
  }

  // The style sheet says which parts each of these classes dims.
  #dim(dimmed) {
    if (this.overdueClass) byId("console").classList.toggle(this.overdueClass, dimmed);
  }

  async restart() {
    clearTimeout(this.#timer);
    const mine = ++this.#latest;
    const path = this.path();
    if (!path || !controllers.signedIn() || document.hidden) return;
    const watchdog = setTimeout(() => mine === this.#latest && this.overdue(), OVERDUE_MS);
    const reply = await this.get(path).catch((error) => error);
    clearTimeout(watchdog);
    if (mine !== this.#latest) return;
    if (reply instanceof controllers.SignInNeeded) return signOut(reply.message);
    this.#timer = setTimeout(() => this.restart(), this.everyMs);
    this.#dim(false);
    if (reply instanceof Error) this.fail(reply.message);
    else this.accept(reply);
  }
}

const query = (values) => new URLSearchParams(values);
const failIn = (id) => (message) => show(byId(id), [el("p.empty.warning", message)]);
const pollers = [
  new Poller({
    path: () => `/v1/console?${query({ focus: chosen.version, machine: chosen.machine, filter: chosen.filter })}`,
    get: controllers.getFromAny,
    accept: acceptSnapshot,
    fail: showNotLive,
    overdue: () => snapshot && !byId("console").classList.contains("stale") && showNotLive("waiting for an answer"),
  }),
  new Poller({
    path: () => `/v1/console/waits?${query({ window_s: chosen.window })}`,
    everyMs: 2 * POLL_MS,
    overdueClass: "old-waits",
    accept: showWaits,
    fail: (message) => showWaits(null, message),
  }),
  new Poller({
    path: () => chosen.view === "starts"
      && `/v1/console/starts?${query({ window_s: chosen.window, search: chosen.search, show: chosen.show, before: chosen.before })}`,
    everyMs: 2 * POLL_MS,
    overdueClass: "old-starts",
    accept: (found) => show(byId("start-list"), starts.list(found)),
    fail: failIn("start-list"),
  }),
  new Poller({
    // An explanation compares every machine, so it is asked for less often.
    path: () => chosen.view === "starts" && chosen.start && `/v1/starts/${encodeURIComponent(chosen.start)}/explanation`,
    everyMs: 5 * POLL_MS,
    overdueClass: "old-explanation",
    accept: (explanation) => {
      show(byId("explanation"), starts.explanation(explanation, snapshot?.site));
      reveal("start");
    },
    fail: failIn("explanation"),
  }),
  new Poller({
    path: () => chosen.view === "sites" && "/v1/sites?limit=1000",
    overdueClass: "old-sites",
    accept: showSites,
    fail: failIn("site-list"),
  }),
];
const poll = () => pollers.forEach((poller) => poller.restart());

function acceptSnapshot(fresh) {
  // Rows come as arrays, which more than halves a large fleet's snapshot.
  const named = (fields, row) => Object.fromEntries(fields.map((field, index) => [field, row[index]]));
  const machines = fresh.machines.map((row) => named(fresh.machine_fields, row));
  for (const machine of machines) machine.work = machine.work.map((row) => named(fresh.work_fields, row));
  rates.shift();
  rates.push(panels.transferRate(machines));
  snapshot = { ...fresh, machines };
  controllers.learn(fresh.cluster.controllers);
  if (lastAsked !== controllers.asked()) {
    // The other calls may still be waiting for the controller that was left.
    lastAsked = controllers.asked();
    for (const poller of pollers.slice(1)) {
      poller.overdue();
      poller.restart();
    }
  }
  const standIn = controllers.standIn();
  const moved = standIn ? [el("p", `This page's controller stopped answering, so it reads from ${standIn.name}. Before reloading, go to `, consoleLink(standIn), ".")] : [];
  showHealth(fresh.cluster, [...moved, ...fresh.cluster.notices.map((text) => el("p", text))]);
  render();
  reveal("machine", "version");
}

// A card that was just opened has its height only once it is filled.
function reveal(...cards) {
  if (!cards.includes(opening)) return;
  byId(opening).scrollIntoView({ block: "nearest" });
  byId(opening).firstElementChild.scrollIntoView({ block: "nearest" });
  opening = "";
}

const consoleLink = ({ name, origin }) => Object.assign(el("a", `${name}'s console`), { href: `${origin}/console/${linkTo()}` });

function showNotLive(why) {
  showHealth(null, [el("p", `Not live: ${why}. `, ...controllers.others().flatMap((other) => [consoleLink(other), " "]))]);
}

function showHealth(cluster, notices) {
  byId("sign-in").hidden = true;
  byId("console").hidden = false;
  byId("console").classList.toggle("stale", !cluster);
  show(byId("notices"), notices);
  show(byId("catalog"), cluster ? panels.catalog(cluster) : []);
}

function showWaits(fresh, problem) {
  waits = fresh;
  for (const part of ["figures", "chart", "sources", "reasons"]) show(byId(part), fresh ? starts[part](fresh) : []);
  if (problem) failIn("chart")(problem);
  if (snapshot) show(byId("totals"), panels.totals(snapshot, rates, waits));
}

function showSites({ items }) {
  const flows = sites.flowsAmong(items, performance.now());
  show(byId("site-totals"), sites.totals(items));
  show(byId("ring"), sites.ring(items, flows));
  show(byId("site-list"), sites.table(items));
  show(byId("flow-list"), sites.list(flows));
}

const sought = () => byId("find-machine").value.trim().toLowerCase();
const faded = ({ name, rack }) => !`${name}\n${rack}`.toLowerCase().includes(sought());

// The machine of that name, or else the first that the search finds.
function machineSought() {
  const found = (snapshot?.machines ?? []).filter((machine) => !faded(machine)).sort((a, b) => inOrder(a.name, b.name));
  const exact = (key) => found.find((machine) => machine[key].toLowerCase() === sought());
  return sought() && ((exact("name") ?? exact("rack") ?? found[0])?.name ?? sought());
}

function render() {
  if (!snapshot) return;
  const { machines, focus, detail } = snapshot;
  show(byId("totals"), panels.totals(snapshot, rates, waits));
  show(byId("site"), snapshot.site ? [el("span.pill", `Site ${snapshot.site}`)] : []);
  show(byId("team"), snapshot.team ? [el("span.pill", `Team ${snapshot.team}`)] : []);
  show(byId("scope"), snapshot.site && chosen.view === "sites" ? [el("span", `These figures are for this site, ${snapshot.site}, alone.`)] : []);
  if (chosen.view !== "fleet") return;
  const { legend, lookOf } = view(chosen.mode, focus, snapshot.team);
  const opened = detail && machines.find(({ name }) => name === detail.name);
  byId("no-machines").hidden = machines.length > 0;
  show(byId("legend"), panels.legend(legend));
  show(byId("bursts"), panels.bursts(snapshot.bursts, machines));
  show(byId("deployments"), panels.deployments(snapshot.deployments));
  show(byId("teams"), panels.teams(snapshot.teams ?? []));
  show(byId("versions"), panels.versions(snapshot.versions, snapshot.matching_versions));
  show(byId("machine-detail"), opened ? panels.machineDetail(opened, detail) : [el("p.empty", `No machine called ${chosen.machine} is listed.`)]);
  show(byId("holders"), focus ? panels.holders(focus, machines, faded) : []);
  map.show(machines, (machine) => ({ ...lookOf(machine), faded: faded(machine) }), POLL_MS);
  renderTooltip();
}

function renderTooltip() {
  const machine = snapshot?.machines.find(({ name }) => name === hovered);
  byId("tooltip").hidden = !machine;
  if (machine) show(byId("tooltip"), panels.summary(machine));
  map.mark(hovered, chosen.machine);
}

// Brings the page in line with its address.
function follow() {
  const before = { ...chosen };
  readLink();
  // A fragment is never sent to a server, and a token in it leaves the address bar at once.
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    controllers.keepToken(token);
    history.replaceState(null, "", linkTo());
  }
  if (!controllers.signedIn()) return signOut("");
  for (const button of document.querySelectorAll("[data-key]")) {
    button.setAttribute("aria-pressed", chosen[button.dataset.key] === button.value);
  }
  for (const name of ["fleet", "starts", "sites"]) byId(`${name}-view`).hidden = chosen.view !== name;
  for (const key of ["filter", "search"]) if (document.activeElement !== byId(key)) byId(key).value = chosen[key];
  if (chosen.start !== before.start) show(byId("explanation"), []);
  for (const key of ["version", "machine", "start"]) {
    byId(key).hidden = !chosen[key];
    if (chosen[key] && chosen[key] !== before[key]) opening = key;
  }
  if (chosen.before !== before.before) byId("search").scrollIntoView({ block: "nearest" });
  hovered = "";
  renderTooltip();
  poll();
}

function choose(change, method = "pushState") {
  history[method](null, "", linkTo(change));
  follow();
}

function signOut(message) {
  controllers.dropToken();
  poll();
  snapshot = waits = null;
  rates.fill(0);
  map.clear();
  sites.forget();
  for (const node of document.querySelectorAll("[data-filled]")) show(node, []);
  byId("console").hidden = true;
  byId("sign-in").hidden = false;
  byId("sign-in-error").textContent = message;
  byId("token").focus();
}

const on = (id, type, handle) => byId(id).addEventListener(type, handle);

on("sign-in", "submit", (event) => {
  event.preventDefault();
  controllers.keepToken(byId("token").value);
  byId("token").value = "";
  follow();
});
on("sign-out", "click", () => signOut(""));
for (const key of ["filter", "search"]) {
  on(key, "input", () => {
    clearTimeout(typing);
    typing = setTimeout(() => choose({ [key]: byId(key).value, before: "" }, "replaceState"), TYPING_MS);
  });
}
on("find-machine", "input", render);
on("find-machine", "keydown", ({ key }) => key === "Enter" && choose({ machine: machineSought() }));
on("console", "click", ({ target }) => {
  const button = target.closest("[data-key]");
  if (button) choose({ [button.dataset.key]: button.value, ...(button.dataset.key === "show" && { before: "" }) });
});
on("map", "click", ({ offsetX, offsetY }) => choose({ machine: map.machineAt(offsetX, offsetY)?.name ?? "" }));
on("map", "pointermove", ({ offsetX, offsetY, clientX, clientY }) => {
  hovered = map.machineAt(offsetX, offsetY)?.name ?? "";
  byId("map").style.cursor = hovered ? "pointer" : "";
  renderTooltip();
  const tooltip = byId("tooltip");
  tooltip.style.left = `${Math.min(clientX + 16, innerWidth - tooltip.offsetWidth - 8)}px`;
  tooltip.style.top = `${Math.min(clientY + 16, innerHeight - tooltip.offsetHeight - 8)}px`;
});
on("map", "pointerleave", () => {
  hovered = "";
  renderTooltip();
});
document.addEventListener("visibilitychange", () => {
  // Nothing is asked while the page is hidden, so it is not live when it shows again.
  if (document.hidden) pollers.forEach((poller) => poller.overdue());
  poll();
});
addEventListener("hashchange", () => {
  // As after Back: the address then counts, and not what is in a box.
  clearTimeout(typing);
  if (document.activeElement.matches("#filter, #search")) document.activeElement.blur();
  follow();
});

follow();
