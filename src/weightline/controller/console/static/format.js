const grouped = new Intl.NumberFormat("en");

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
