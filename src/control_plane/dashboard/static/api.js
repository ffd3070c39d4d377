// Calls to the REST API of the controller that served the page.

const TOKEN_KEY = "ipsecgw-token";

export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {string} detail
   */
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

export class ConnectionError extends Error {}

/** Whether the latest response came from a controller that cannot reach the store. */
export let isStale = false;

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const removeToken = () => sessionStorage.removeItem(TOKEN_KEY);
/** @param {string} token */
export const storeToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

/**
 * @param {Error} error
 * @returns {never}
 */
function throwConnectionError(error) {
  throw new ConnectionError(error.message);
}

/**
 * @param {string} path
 * @param {AbortSignal} [signal]
 * @returns {Promise<any>}
 */
export async function fetchJson(path, signal) {
  const headers = {Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`};
  const response = await fetch(`/v1/${path}`, {headers, signal}).catch(throwConnectionError);
  // The connection can also end within the body.
  const body = await response.json().catch(throwConnectionError);
  if (!response.ok) throw new ApiError(response.status, body.detail);
  isStale = response.headers.has("Ipsecgw-Stale");
  return body;
}
