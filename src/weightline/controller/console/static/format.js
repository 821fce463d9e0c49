const grouped = new Intl.NumberFormat("en");

export const inOrder = new Intl.Collator("en", { numeric: true }).compare;
export const count = (number) => grouped.format(number);
export const plural = (number, one, many = `${one}s`) => `${count(number)} ${number === 1 ? one : many}`;
export const percent = (part, whole) => `${whole ? Math.floor((100 * part) / whole) : 0}%`;
export const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);

export function bytes(amount) {
  for (const unit of ["B", "kB", "MB", "GB", "TB"]) {
    if (amount < 999.5) return `${Number(amount.toPrecision(3))} ${unit}`;
    amount /= 1000;
  }
  return `${Number(amount.toPrecision(3))} PB`;
}

export const duration = (seconds) => (seconds < 120 ? `${Math.ceil(seconds)} s` : `${Math.round(seconds / 60)} min`);

// A measured wait, to three digits.
export function seconds(amount) {
  if (amount === null) return "–";
  amount = Math.round(amount * 1000) / 1000;
  const [size, unit] = amount < 0.9995 ? [0.001, "ms"] : amount < 600 ? [1, "s"] : amount < 3600 ? [60, "min"] : [3600, "h"];
  return `${Number((amount / size).toPrecision(3))} ${unit}`;
}

// In the browser's time zone, with the date unless it is today.
export function clock(unix) {
  const date = new Date(unix * 1000);
  const today = date.toDateString() === new Date().toDateString();
  const parts = today ? { second: "2-digit" } : { month: "short", day: "numeric" };
  return date.toLocaleString("en", { hour: "2-digit", minute: "2-digit", hourCycle: "h23", ...parts });
}
