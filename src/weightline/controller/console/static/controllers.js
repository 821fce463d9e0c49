// Calls to the API: on this page's own controller, or on another while that one is away.

// A proxy may serve the controller under a path.
const HOME = new URL("..", import.meta.url).href.slice(0, -1);
const TOKEN_KEY = "weightline.token";
const SHORTEST_TIMEOUT_MS = 3000;
const LONGEST_TIMEOUT_MS = 12000;
// These refuse one call, and say nothing against the token.
const BEYOND_THE_TEAM = ["not_its_own", "not_for_teams"];

export class SignInNeeded extends Error {}
export class Refused extends Error {}

let known = [];
let current = HOME;
let tryingHome = false;
let timeoutMs = SHORTEST_TIMEOUT_MS;

export const signedIn = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const keepToken = (token) => sessionStorage.setItem(TOKEN_KEY, token.trim());
export const dropToken = () => sessionStorage.removeItem(TOKEN_KEY);
export const others = () => known.filter(({ origin }) => origin !== HOME);
export const asked = () => current;
export const standIn = () => others().find(({ origin }) => origin === current);

export function learn(controllers) {
  known = controllers.filter(({ api }) => /^https?:/.test(api)).map(({ name, api }) => ({ name, origin: new URL(api).origin }));
}

export async function get(path, origin = current, withinMs = LONGEST_TIMEOUT_MS) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (!/^[ -~]+$/.test(token)) throw new SignInNeeded("That is not a token.");
  const options = { headers: { Authorization: `Bearer ${token}` }, cache: "no-store", signal: AbortSignal.timeout(withinMs) };
  const [{ ok, status }, body] = await fetch(origin + path, options)
    .then(async (response) => [response, await response.json()])
    .catch(() => Promise.reject(new Error(`${new URL(origin).host} does not answer`)));
  if (status === 401) throw new SignInNeeded("The cluster does not accept that token.");
  if (status === 403 && !BEYOND_THE_TEAM.includes(body.reason.cause)) throw new SignInNeeded("That token may not read the cluster. Use a read token.");
  if (!ok) throw new (status < 429 ? Refused : Error)(body.reason.message);
  return body;
}

// Goes back to this page's own controller once that answers again.
async function tryHome() {
  if (tryingHome) return;
  tryingHome = true;
  const isBack = await get("/v1/cluster", HOME, SHORTEST_TIMEOUT_MS).catch(() => false);
  tryingHome = false;
  if (isBack) current = HOME;
}

// Tries each controller in turn, and stays with the first that answers.
export async function getFromAny(path) {
  // Behind a proxy or a tunnel the controllers' own addresses may lead elsewhere, so they get no token.
  const direct = known.some(({ origin }) => origin === HOME);
  const problems = [];
  for (const origin of new Set([current, HOME, ...(direct ? known.map((each) => each.origin) : [])])) {
    try {
      const began = performance.now();
      const body = await get(path, origin, timeoutMs);
      timeoutMs = Math.max(SHORTEST_TIMEOUT_MS, 2 * Math.ceil(performance.now() - began));
      // Unless this call had to move on, `tryHome` may have chosen meanwhile.
      if (problems.length) current = origin;
      if (current !== HOME) tryHome();
      return body;
    } catch (error) {
      if (error instanceof SignInNeeded || error instanceof Refused) throw error;
      problems.push(error.message);
    }
  }
  timeoutMs = Math.min(LONGEST_TIMEOUT_MS, 2 * timeoutMs);
  throw new Error(problems.join("; "));
}
