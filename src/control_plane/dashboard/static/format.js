const UNIT_PREFIXES = ["", "k", "M", "G", "T", "P", "E"];

export const formatCount = new Intl.NumberFormat("en").format;
export const formatDecimal = new Intl.NumberFormat("en", {maximumSignificantDigits: 3}).format;
export const formatPercent =
  new Intl.NumberFormat("en", {style: "percent", maximumFractionDigits: 1}).format;
export const formatTime = new Intl.DateTimeFormat("en-GB", {timeStyle: "medium"}).format;
export const formatDateTime = new Intl.DateTimeFormat(
  "en-GB", {day: "numeric", month: "short", hour: "2-digit", minute: "2-digit"}).format;

/**
 * @param {number} value
 * @param {string} unit
 */
function formatWithPrefix(value, unit) {
  const roundedValue = Number(value.toPrecision(3));
  const exponent = Math.floor(Math.log10(Math.max(roundedValue, 1)) / 3);
  return `${formatDecimal(roundedValue / 1000 ** exponent)} ${UNIT_PREFIXES[exponent]}${unit}`;
}

/** @param {number} bitsPerSecond */
export const formatRate = (bitsPerSecond) => formatWithPrefix(bitsPerSecond, "bit/s");

/** @param {number} byteCount */
export const formatBytes = (byteCount) => formatWithPrefix(byteCount, "B");

/**
 * @param {number} count
 * @param {string} noun Singular.
 */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}
