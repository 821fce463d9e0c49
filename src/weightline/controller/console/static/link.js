// What the operator has chosen to see. It lives in the address's fragment, so any view can be linked.

const DEFAULTS = {
  view: "fleet", mode: "activity", version: "", machine: "", filter: "",
  window: "3600", show: "all", search: "", before: "", start: "", site: "",
};
const ALLOWED = {
  view: ["fleet", "starts", "sites"],
  mode: ["activity", "gpus", "disk"],
  window: ["900", "3600", "86400", "604800"],
  show: ["all", "waiting", "live", "unserved", "slowest"],
};

export const chosen = { ...DEFAULTS };

export function readLink() {
  const given = new URLSearchParams(location.hash.slice(1));
  for (const [key, usual] of Object.entries(DEFAULTS)) {
    const value = given.get(key) ?? usual;
    chosen[key] = ALLOWED[key]?.includes(value) === false ? usual : value;
  }
}

export const linkTo = (change = {}) =>
  `#${new URLSearchParams(Object.entries({ ...chosen, ...change }).filter(([key, value]) => value !== DEFAULTS[key]))}`;

// A link to the list of starts, with any earlier search cleared.
export const startsLink = (change) => ({ view: "starts", show: "all", search: "", before: "", start: "", ...change });
