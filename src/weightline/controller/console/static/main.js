// Signing in, polling and the controls.

import { byId, el, show } from "./dom.js";
import { view } from "./looks.js";
import { FleetMap } from "./map.js";
import * as panels from "./panels.js";

const POLL_MS = 1000;
const TIMEOUT_MS = 8000;
const HISTORY = 60;
const TOKEN_KEY = "weightline.token";

const map = new FleetMap(byId("map"));
const chosen = { mode: "activity", version: "", machine: "" };
const rates = Array(HISTORY).fill(0);
let snapshot = null;
let hovered = "";
let timer = 0;
let latestPoll = 0;

class SignInNeeded extends Error {}

async function get(path) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (!/^[ -~]+$/.test(token)) throw new SignInNeeded("That is not a token.");
  const headers = { Authorization: `Bearer ${token}` };
  const response = await fetch(path, { headers, cache: "no-store", signal: AbortSignal.timeout(TIMEOUT_MS) })
    .catch(() => Promise.reject(new Error("This controller does not answer. Any other controller serves the same console.")));
  if (response.status === 401 || response.status === 403) throw new SignInNeeded("The cluster does not accept that token.");
  const body = await response.json();
  if (!response.ok) throw new Error(body.reason.message);
  return body;
}

async function poll() {
  clearTimeout(timer);
  if (sessionStorage.getItem(TOKEN_KEY) === null || document.hidden) return;
  const mine = ++latestPoll;
  const query = new URLSearchParams({ version: chosen.version, machine: chosen.machine, filter: byId("find-version").value });
  try {
    const fresh = await get(`/v1/console?${query}`);
    if (mine === latestPoll) accept(fresh);
  } catch (error) {
    if (mine !== latestPoll) return;
    if (error instanceof SignInNeeded) return signOut(error.message);
    showHealth(null, [`Not live: ${error.message}`]);
  }
  if (mine === latestPoll) timer = setTimeout(poll, POLL_MS);
}

function accept(fresh) {
  // Rows come as arrays, which more than halves a large fleet's snapshot.
  const named = (fields, row) => Object.fromEntries(fields.map((field, index) => [field, row[index]]));
  const machines = fresh.machines.map((row) => named(fresh.machine_fields, row));
  for (const machine of machines) machine.work = machine.work.map((row) => named(fresh.work_fields, row));
  rates.shift();
  rates.push(panels.transferRate(machines));
  snapshot = { ...fresh, machines };
  showHealth(fresh.cluster, fresh.cluster.notices);
  render();
}

function showHealth(cluster, notices) {
  byId("sign-in").hidden = true;
  byId("console").hidden = false;
  byId("console").classList.toggle("stale", !cluster);
  show(byId("notices"), notices.map((text) => el("p", text)));
  show(byId("catalog"), cluster ? panels.catalog(cluster) : []);
}

function render() {
  if (!snapshot) return;
  const { machines, focus, detail } = snapshot;
  const { legend, lookOf } = view(chosen.mode, focus);
  const sought = byId("find-machine").value.trim().toLowerCase();
  const faded = ({ name, rack }) => !name.toLowerCase().includes(sought) && !rack.toLowerCase().includes(sought);
  const opened = detail && machines.find(({ name }) => name === detail.name);
  Object.assign(byId("focus"), { hidden: !focus, textContent: focus?.version ?? "" });
  byId("machine").hidden = !opened;
  byId("no-machines").hidden = machines.length > 0;
  show(byId("totals"), panels.totals(machines, rates));
  show(byId("legend"), panels.legend(legend));
  show(byId("bursts"), panels.bursts(snapshot.bursts, machines, focus?.version));
  show(byId("deployments"), panels.deployments(snapshot.deployments, focus?.version));
  show(byId("versions"), panels.versions(snapshot.versions, snapshot.matching_versions, focus?.version));
  if (opened) show(byId("machine-detail"), panels.machineDetail(opened, detail, focus?.version));
  map.show(machines, (machine) => ({ ...lookOf(machine), faded: faded(machine) }), POLL_MS);
  renderTooltip();
}

function renderTooltip() {
  const machine = snapshot?.machines.find(({ name }) => name === hovered);
  byId("tooltip").hidden = !machine;
  if (machine) show(byId("tooltip"), panels.summary(machine));
  map.mark(hovered, chosen.machine);
}

function choose(change) {
  Object.assign(chosen, change);
  poll();
}

function signIn(token) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
  poll();
}

function signOut(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  latestPoll++;
  byId("console").hidden = true;
  byId("sign-in").hidden = false;
  byId("sign-in-error").textContent = message;
  byId("token").focus();
}

// A fragment is never sent to a server, and it leaves the address bar at once.
function takeTokenFromLink() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return;
  history.replaceState(null, "", location.pathname);
  signIn(token);
}

const on = (id, type, handle) => byId(id).addEventListener(type, handle);

on("sign-in", "submit", (event) => {
  event.preventDefault();
  signIn(byId("token").value);
  byId("token").value = "";
});
on("sign-out", "click", () => signOut(""));
on("focus", "click", () => choose({ version: "" }));
on("close-machine", "click", () => choose({ machine: "" }));
on("find-version", "input", poll);
on("find-machine", "input", render);
on("find-machine", "keydown", ({ key, target }) => key === "Enter" && choose({ machine: target.value.trim() }));
on("console", "click", ({ target }) => {
  const { version, mode } = target.closest("button")?.dataset ?? {};
  if (version) choose({ version: version === chosen.version ? "" : version });
  if (mode) {
    for (const button of byId("modes").children) button.setAttribute("aria-pressed", button.dataset.mode === mode);
    chosen.mode = mode;
    render();
  }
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
document.addEventListener("visibilitychange", poll);
addEventListener("hashchange", takeTokenFromLink);

takeTokenFromLink();
if (sessionStorage.getItem(TOKEN_KEY) === null) signOut("");
else poll();
