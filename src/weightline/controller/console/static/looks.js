// What a machine's square shows.

const OUT_OF_SERVICE = { silent: "trouble", dead: "trouble", cordoned: "held", draining: "held", "set aside": "aside" };
const full = (colour) => ({ colour, level: 1 });
const troubles = [["held", "Cordoned or draining"], ["trouble", "Silent, dead or a server fails"], ["aside", "Set aside, or a GPU is"]];
const away = ["trouble", "Silent or dead"];

function working(work) {
  const colour = work.phase === "verifying" ? "starting" : "fetching";
  return { colour, level: Math.max(0.01, work.done_bytes / (work.total_bytes || 1)), sources: work.sources };
}

function activity(machine) {
  if (machine.in_doubt) return full("trouble");
  if (machine.work.length) return working(machine.work[0]);
  if (machine.state !== "ready") return full(OUT_OF_SERVICE[machine.state]);
  if (machine.set_aside_gpus?.length) return full("aside");
  if (machine.waiting || machine.reloading) return full("starting");
  return full(machine.running ? "running" : machine.has_others ? "other" : "idle");
}

function versionActivity(focus) {
  const [holders, serving, waiting] = [focus.holders, focus.serving, focus.waiting].map((names) => new Set(names));
  return (machine) => {
    const work = machine.work.find(({ version }) => version === focus.version);
    if (work) return working(work);
    if (serving.has(machine.name)) return full("running");
    if (machine.in_doubt) return full("trouble");
    if (waiting.has(machine.name)) return full("starting");
    if (holders.has(machine.name)) return full("copy");
    if (machine.state !== "ready") return full(OUT_OF_SERVICE[machine.state]);
    return full(machine.running || machine.has_others ? "other" : "idle");
  };
}

export function view(mode, focus, team) {
  const { legend, lookOf } = choose(mode, focus, team);
  const lost = (machine) => OUT_OF_SERVICE[machine.state] === "trouble";
  return { legend, lookOf: (machine) => (lost(machine) ? full("trouble") : lookOf(machine)) };
}

function choose(mode, focus, team) {
  if (mode === "gpus") {
    return {
      legend: [["running", "Share of GPUs in use"], away],
      lookOf: ({ gpus, free_gpus }) => ({ colour: "running", level: gpus ? 1 - free_gpus / gpus : 0 }),
    };
  }
  if (mode === "disk") {
    return {
      legend: [["copy", "Share of the disk in use"], away],
      lookOf: ({ used_bytes, disk_bytes }) => ({ colour: "copy", level: used_bytes / disk_bytes }),
    };
  }
  const steps = [["fetching", "Fetching"], ["starting", "Verifying, starting or reloading"], ["running", "Serving"]];
  return focus
    ? { legend: [...steps, ["copy", "Has a copy"], ["other", "Serving others"], ...troubles], lookOf: versionActivity(focus) }
    : { legend: [["idle", "Idle"], ...steps, ...(team ? [["other", "Used by others"]] : []), ...troubles], lookOf: activity };
}
