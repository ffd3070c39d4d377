// Sign-in, the theme, routing by the address's fragment, and the periodic refresh of the view.
import {
  ApiError, ConnectionError, fetchJson, hasToken, isStale, removeToken, storeToken,
} from "./api.js";
import {formatTime} from "./format.js";
import {createPoolView} from "./pool_view.js";
import {createSearchView} from "./search_view.js";
import {createTunnelView} from "./tunnel_view.js";

const THEME_KEY = "ipsecgw-theme";
const UNAUTHENTICATED_STATUS = 401;
const NOT_FOUND_STATUS = 404;
const RESPONSE_TIMEOUT_MS = 5000;
const SIGN_IN_RETRY_DELAY_MS = 2000;
const STALE_MESSAGE = "This controller cannot reach the store, so the data may be out of date. " +
  "Established tunnels keep working, but changes are refused.";
const UNREACHABLE_MESSAGE =
  "This controller does not answer. Every other controller serves the same dashboard.";

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));

/** @type {Identity | null} */
let identity = null;
/** @type {View | null} */
let view = null;
let refreshController = new AbortController();
let refreshTimer = 0;
let signInTimer = 0;
let lastRefreshTimeMs = 0;  // Zero until the view has data.

/** @param {string} text Empty if there is no problem. */
function showProblem(text) {
  // Assigning the same text would make a screen reader repeat it.
  if (getElement("problem").textContent !== text) getElement("problem").textContent = text;
}

/**
 * @param {string} cause
 * @param {boolean} hasResponse Whether the view shows a response that the controller has just sent.
 */
function markOutdated(cause, hasResponse = false) {
  const age = lastRefreshTimeMs ? `Last updated at ${formatTime(lastRefreshTimeMs)}. ` : "";
  showProblem(age + cause);
  if (!view) return;
  view.element.classList.add("outdated");
  if (view.markOutdated) view.markOutdated(hasResponse);
}

/** @param {unknown} error */
function handleError(error) {
  if (!(error instanceof ApiError)) {
    if (!(error instanceof ConnectionError)) console.error(error);
    markOutdated(UNREACHABLE_MESSAGE);
    return;
  }
  if (error.status === UNAUTHENTICATED_STATUS) signOut();
  if (view && error.status === NOT_FOUND_STATUS) {
    view.element.hidden = true;
    lastRefreshTimeMs = 0;
  }
  markOutdated(`Error: ${error.message}`);
}

async function refreshView() {
  refreshController.abort();
  clearTimeout(refreshTimer);
  if (!view || document.hidden) return;
  refreshController = new AbortController();
  const {signal} = refreshController;
  const {element, refreshData, refreshIntervalMs} = view;
  const responseTimer = setTimeout(() => markOutdated(UNREACHABLE_MESSAGE), RESPONSE_TIMEOUT_MS);
  try {
    await refreshData(signal);
    element.hidden = false;
    if (isStale) {
      markOutdated(STALE_MESSAGE, true);
    } else {
      lastRefreshTimeMs = Date.now();
      element.classList.remove("outdated");
      showProblem("");
    }
  } catch (error) {
    if (!signal.aborted) handleError(error);
  }
  clearTimeout(responseTimer);
  if (!signal.aborted) scheduleRefresh(refreshIntervalMs);
}

/** @param {number} delayMs */
function scheduleRefresh(delayMs) {
  refreshTimer = setTimeout(refreshView, delayMs);
}

function showRoute() {
  if (!identity) return;
  const [path, queryText] = location.hash.split("?");
  const [, section, tenant, name] = path.split("/");
  const context = {identity, query: new URLSearchParams(queryText), requestRefresh: refreshView};
  const isPool = section !== "tunnels" && identity.tenant === null;
  if (isPool) {
    view = createPoolView(context);
  } else {
    view = tenant && name ? createTunnelView(tenant, name) : createSearchView(context);
  }
  lastRefreshTimeMs = 0;
  getElement("pool-link").setAttribute("aria-current", String(isPool));
  getElement("tunnels-link").setAttribute("aria-current", String(!isPool));
  document.title = `${view.title} – ipsecgw`;
  getElement("view").replaceChildren(view.element);
  (view.element.querySelector("input") || getElement("view")).focus();
  scrollTo(0, 0);
  refreshView();
}

/** @param {Identity | null} newIdentity Null shows the sign-in form. */
function setIdentity(newIdentity) {
  identity = newIdentity;
  view = null;
  lastRefreshTimeMs = 0;
  refreshView();
  document.title = "ipsecgw";
  getElement("view").replaceChildren();
  getElement("sign-in").hidden = identity !== null;
  getElement("sign-out").hidden = identity === null;
  getElement("navigation").hidden = identity === null;
  const tenant = identity && identity.tenant;
  getElement("pool-link").hidden = tenant !== null;
  getElement("identity").textContent = identity && (tenant ? `Tenant ${tenant}` : "Operator");
  showProblem("");
  tokenInput.focus();
  showRoute();
}

function signOut() {
  removeToken();
  setIdentity(null);
}

// The token stays unless a controller has refused it.
function scheduleSignIn() {
  clearTimeout(signInTimer);
  if (hasToken()) signInTimer = setTimeout(signIn, SIGN_IN_RETRY_DELAY_MS);
}

async function signIn() {
  clearTimeout(signInTimer);
  const controller = new AbortController();
  setTimeout(() => controller.abort(), RESPONSE_TIMEOUT_MS);
  try {
    setIdentity(hasToken() ? await fetchJson("identity", controller.signal) : null);
  } catch (error) {
    if (getElement("sign-in").hidden) setIdentity(null);
    handleError(error);
    scheduleSignIn();
  }
}

/** @param {Event} event */
function submitToken(event) {
  event.preventDefault();
  const token = tokenInput.value.trim();
  tokenInput.value = "";
  if (!/^[!-~]+$/.test(token)) {
    showProblem("Error: a token has only printable ASCII characters, without spaces");
    return;
  }
  storeToken(token);
  signIn();
}

function applyTheme() {
  const systemTheme = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
  document.documentElement.dataset.theme = localStorage.getItem(THEME_KEY) || systemTheme;
}

function switchTheme() {
  const isDark = document.documentElement.dataset.theme === "dark";
  localStorage.setItem(THEME_KEY, isDark ? "light" : "dark");
  applyTheme();
}

getElement("sign-in").addEventListener("submit", submitToken);
getElement("sign-out").addEventListener("click", signOut);
getElement("theme").addEventListener("click", switchTheme);
document.addEventListener("visibilitychange", refreshView);
addEventListener("hashchange", showRoute);
applyTheme();
signIn();
