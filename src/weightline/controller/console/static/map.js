// The fleet on one canvas: a box for each rack, a square for each machine.

import { inOrder } from "./format.js";

const RACK_GAP = 8;
const RACK_PAD = 8;
const RACK_TITLE = 18;
const LARGEST_PITCH = 64;
const SMALLEST_PITCH = 6;
const NAMED_PITCH = 44;
const MOST_LINKS = 150;

const page = getComputedStyle(document.documentElement);
const colours = new Map();
const colour = (name) => colours.get(name) ?? colours.set(name, page.getPropertyValue(`--${name}`)).get(name);
const calm = matchMedia("(prefers-reduced-motion: reduce)");

// Picks the grid of racks that gives the largest squares, and scrolls only when the smallest do not fit.
function layOut(machines, width, height) {
  const racks = new Map();
  for (const machine of machines) (racks.get(machine.rack) ?? racks.set(machine.rack, []).get(machine.rack)).push(machine.name);
  const groups = [...racks].sort(([a], [b]) => inOrder(a, b));

  function grid(pitch, columns) {
    const boxWidth = (width - (columns - 1) * RACK_GAP) / columns;
    const across = Math.floor((boxWidth - 2 * RACK_PAD) / pitch);
    const rows = [];
    for (let first = 0; first < groups.length; first += columns) {
      const most = Math.max(...groups.slice(first, first + columns).map(([, names]) => names.length));
      rows.push(RACK_TITLE + 1.5 * RACK_PAD + Math.ceil(most / across) * pitch);
    }
    const total = across < 1 ? Infinity : rows.reduce((a, b) => a + b + RACK_GAP, -RACK_GAP);
    return { pitch, columns, boxWidth, across, rows, total };
  }

  let best;
  for (let pitch = LARGEST_PITCH; pitch >= SMALLEST_PITCH && !(best?.total <= height); pitch--) {
    best = grid(pitch, 1);
    for (let columns = 2; columns <= Math.min(groups.length, width / 64); columns++) {
      const other = grid(pitch, columns);
      if (other.total < best.total) best = other;
    }
  }

  const { pitch, columns, boxWidth, across, rows, total } = best;
  const boxes = [];
  const cells = new Map();
  let y = 0;
  groups.forEach(([rack, names], index) => {
    const row = Math.floor(index / columns);
    if (index && index % columns === 0) y += rows[row - 1] + RACK_GAP;
    const x = Math.round((index % columns) * (boxWidth + RACK_GAP));
    boxes.push({ rack, size: names.length, x, y, width: Math.floor(boxWidth), height: rows[row] });
    const left = x + (names.length >= across ? Math.round((boxWidth - across * pitch + 2) / 2) : RACK_PAD);
    names.sort(inOrder).forEach((name, at) => {
      const top = y + RACK_TITLE + RACK_PAD / 2 + 2;
      cells.set(name, { x: left + (at % across) * pitch, y: top + Math.floor(at / across) * pitch, level: 0 });
    });
  });
  return { boxes, cells, pitch, side: pitch - Math.max(1, Math.round(pitch / 7)), height: Math.max(total, 1) };
}

export class FleetMap {
  #canvas;
  #machines = [];
  #lookOf;
  #layout;
  #layoutKey;
  #changedAt = 0;
  #glideMs = 0;
  #frame = 0;
  #marked = [];

  constructor(canvas) {
    this.#canvas = canvas;
    new ResizeObserver(() => this.#lookOf && this.show(this.#machines, this.#lookOf, 0)).observe(canvas.parentNode);
  }

  // `lookOf(machine)` gives { colour, level, faded, sources }. Levels glide to their new value over `glideMs`.
  show(machines, lookOf, glideMs) {
    const frame = this.#canvas.parentNode;
    // On a narrow screen the frame is as high as the map, up to a limit.
    const [width, height] = [frame.clientWidth, parseFloat(getComputedStyle(frame).maxHeight) || frame.clientHeight];
    if (!width) return;
    const key = JSON.stringify([width, height, devicePixelRatio, machines.map((m) => `${m.rack} ${m.name}`)]);
    if (key !== this.#layoutKey) {
      this.#layoutKey = key;
      this.#layout = layOut(machines, width, height - 1);
      this.#canvas.width = width * devicePixelRatio;
      this.#canvas.height = this.#layout.height * devicePixelRatio;
      Object.assign(this.#canvas.style, { width: `${width}px`, height: `${this.#layout.height}px` });
    }
    let moving = false;
    for (const machine of machines) {
      const cell = this.#layout.cells.get(machine.name);
      const look = lookOf(machine);
      cell.from = cell.look?.colour === look.colour ? cell.level : look.level;
      moving ||= cell.from !== look.level;
      Object.assign(cell, { machine, look });
    }
    this.#machines = machines;
    this.#lookOf = lookOf;
    this.#changedAt = performance.now();
    this.#glideMs = moving && !calm.matches ? glideMs : 0;
    this.#draw();
  }

  // Unlike `show`, this also works while the map is hidden.
  clear() {
    this.#machines = [];
    this.#lookOf = this.#layout = this.#layoutKey = undefined;
    this.#canvas.width = 0;
  }

  // Outlines these machines and shows where they read from.
  mark(...names) {
    this.#marked = names;
    this.#redraw();
  }

  machineAt(x, y) {
    const { cells = new Map(), pitch } = this.#layout ?? {};
    for (const cell of cells.values()) {
      if (x >= cell.x && x < cell.x + pitch && y >= cell.y && y < cell.y + pitch) return cell.machine;
    }
    return null;
  }

  #redraw() {
    this.#frame ||= requestAnimationFrame(() => {
      this.#frame = 0;
      if (this.#layout) this.#draw();
    });
  }

  #draw() {
    const pen = this.#canvas.getContext("2d");
    const glided = this.#glideMs ? Math.min(1, (performance.now() - this.#changedAt) / this.#glideMs) : 1;
    pen.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    pen.clearRect(0, 0, this.#canvas.width / devicePixelRatio + 1, this.#layout.height + 1);
    pen.font = `11px ${page.fontFamily}`;
    this.#drawRacks(pen);
    this.#drawMachines(pen, glided);
    this.#drawLinks(pen);
    if (glided < 1) this.#redraw();
  }

  #drawRacks(pen) {
    for (const { rack, size, x, y, width, height } of this.#layout.boxes) {
      pen.fillStyle = colour("rack");
      pen.beginPath();
      pen.roundRect(x, y, width, height, 6);
      pen.fill();
      pen.fillStyle = colour("dim");
      pen.fillText(shorten(rack, width - 2 * RACK_PAD - 24), x + RACK_PAD, y + 16);
      pen.textAlign = "right";
      pen.fillText(size, x + width - RACK_PAD, y + 16);
      pen.textAlign = "left";
    }
  }

  #drawMachines(pen, glided) {
    const { cells, side, pitch } = this.#layout;
    // Rounded corners cost several times as much, and vanish on small squares.
    const fill = (x, y, height) => {
      if (side < 18) return pen.fillRect(x, y, side, height);
      pen.beginPath();
      pen.roundRect(x, y, side, height, 3);
      pen.fill();
    };
    for (const cell of cells.values()) {
      const { x, y, look } = cell;
      cell.level = cell.from + (look.level - cell.from) * glided;
      const filled = look.level ? Math.max(1.5, side * Math.min(1, cell.level)) : 0;
      pen.globalAlpha = look.faded ? 0.18 : 1;
      pen.fillStyle = colour(look.colour === "fetching" ? "unfetched" : "idle");
      if (filled < side) fill(x, y, side);
      pen.fillStyle = colour(look.colour);
      if (filled) fill(x, y + side - filled, filled);
      if (pitch >= NAMED_PITCH) {
        pen.fillStyle = colour(filled > side - 8 && !["other", "idle"].includes(look.colour) ? "page" : "text");
        pen.fillText(shorten(cell.machine.name, side - 6), x + 4, y + 13);
      }
    }
    pen.globalAlpha = 1;
  }

  // Between racks, all links if they are few enough to read; for a marked machine, all of its own.
  #drawLinks(pen) {
    const { cells, side, height } = this.#layout;
    const width = this.#canvas.width / devicePixelRatio;
    const within = (size, at) => Math.max(0, Math.min(size, at));
    const trace = (cell, wanted) => {
      const sources = (cell.look.sources ?? []).map((name) => cells.get(name));
      return sources.filter((source) => source && wanted(source)).map((source) => [source, cell]);
    };
    const stroke = (links, name, alpha) => {
      pen.strokeStyle = colour(name);
      pen.globalAlpha = alpha;
      pen.beginPath();
      for (const [from, to] of links) {
        const [x0, y0, x1, y1] = [from.x, from.y, to.x, to.y].map((at) => at + side / 2);
        pen.moveTo(x0, y0);
        pen.quadraticCurveTo(within(width, (x0 + x1) / 2 + (y1 - y0) / 6), within(height, (y0 + y1) / 2 - (x1 - x0) / 6), x1, y1);
      }
      pen.stroke();
      pen.globalAlpha = 1;
    };
    const between = [...cells.values()].flatMap((cell) => trace(cell, (from) => from.machine.rack !== cell.machine.rack));
    if (between.length <= MOST_LINKS) stroke(between, "fetching", Math.min(0.4, 2 / Math.sqrt(between.length + 1)));
    for (const cell of this.#marked.map((name) => cells.get(name)).filter(Boolean)) {
      stroke(trace(cell, () => true), "text", 0.9);
      pen.strokeRect(cell.x - 1, cell.y - 1, side + 2, side + 2);
    }
  }
}

// Keeps the end, where names in a fleet differ.
function shorten(text, width) {
  const room = Math.max(2, Math.floor(width / 6.2));
  return text.length <= room ? text : `…${text.slice(1 - room)}`;
}
