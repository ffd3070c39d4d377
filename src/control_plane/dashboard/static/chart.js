import {createElement, createSvgElement} from "./dom.js";
import {formatDateTime, formatTime} from "./format.js";

const HEIGHT = 190;
const MARGIN = {top: 10, right: 4, bottom: 24, left: 72};
const MIN_TIME_LABEL_DISTANCE = 150;
const MAX_GRID_STEP_COUNT = 5;
const MAX_DURATION_WITHOUT_DATE_MS = 12 * 3600 * 1000;

/**
 * Returns 1, 2 or 5 times a power of ten.
 * @param {number} maxValue
 */
function selectGridStep(maxValue) {
  const minStep = Math.max(maxValue / MAX_GRID_STEP_COUNT, 1);
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  return magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minStep) || 10);
}

/** Lines over time. The legend has the values that the pointer or the arrow keys select. */
export class TimeChart {
  /**
   * @param {ChartSeries[]} series
   * @param {(value: number) => string} formatValue
   */
  constructor(series, formatValue) {
    this.series = series;
    this.formatValue = formatValue;
    /** @type {ChartPoint[]} */
    this.points = [];
    /** @type {number | null} */
    this.selectedIndex = null;
    const label = `Chart of ${series.map((entry) => entry.label).join(", ")}`;
    this.plot = createSvgElement(
      "svg", {"height": HEIGHT, "role": "img", "tabindex": 0, "aria-label": label});
    this.legend = createElement("div", {class: "legend"});
    this.element = createElement("div", {class: "chart"}, this.legend, this.plot);

    this.element.addEventListener("pointermove", ({clientX}) => {
      const offset = clientX - this.plot.getBoundingClientRect().left - MARGIN.left;
      const distances = this.points.map(
        ({timeMs}) => Math.abs(this.getTimeFraction(timeMs) - offset / this.getPlotWidth()));
      this.selectPoint(distances.indexOf(Math.min(...distances)));
    });
    this.element.addEventListener("keydown", ({key}) => {
      if (key === "ArrowLeft") this.selectPoint(this.getLegendIndex() - 1);
      if (key === "ArrowRight") this.selectPoint(this.getLegendIndex() + 1);
    });
    this.element.addEventListener("pointerleave", () => this.selectPoint(null));
    this.element.addEventListener("focusout", () => this.selectPoint(null));
    new ResizeObserver(() => this.drawChart()).observe(this.legend);
  }

  /** @param {ChartPoint[]} points Oldest first. */
  setPoints(points) {
    this.points = points;
    this.drawChart();
  }

  /** @param {number | null} index */
  selectPoint(index) {
    this.selectedIndex = index;
    this.drawChart();
  }

  getLegendIndex() {
    const index = this.selectedIndex === null ? Infinity : Math.max(this.selectedIndex, 0);
    return Math.min(index, this.points.length - 1);
  }

  getPlotWidth() {
    return Math.max(this.element.clientWidth - MARGIN.left - MARGIN.right, 1);
  }

  getDurationMs() {
    return Math.max(this.points[this.points.length - 1].timeMs - this.points[0].timeMs, 1);
  }

  /** @param {number} timeMs */
  getTimeFraction(timeMs) {
    return (timeMs - this.points[0].timeMs) / this.getDurationMs();
  }

  /** @param {number} timeMs */
  formatAxisTime(timeMs) {
    const needsDate = this.getDurationMs() > MAX_DURATION_WITHOUT_DATE_MS;
    return needsDate ? formatDateTime(timeMs) : formatTime(timeMs);
  }

  drawChart() {
    const {points, plot} = this;
    this.drawLegend();
    if (points.length < 2) {
      plot.replaceChildren(createSvgElement(
        "text", {"x": "50%", "y": "50%", "text-anchor": "middle"}, "Waiting for samples"));
      return;
    }
    const width = this.getPlotWidth();
    const bottom = HEIGHT - MARGIN.bottom;
    const maxValue = Math.max(1, ...points.flatMap((point) => point.values));
    const step = selectGridStep(maxValue);
    const axisEnd = Math.ceil(maxValue / step) * step;
    /** @param {number} timeMs */
    const getX = (timeMs) => MARGIN.left + width * this.getTimeFraction(timeMs);
    /** @param {number} value */
    const getY = (value) => bottom - (bottom - MARGIN.top) * value / axisEnd;

    plot.replaceChildren(...this.createTimeLabels(width));
    for (let value = 0; value <= axisEnd; value += step) {
      const position = {"x": MARGIN.left - 8, "y": getY(value) + 4, "text-anchor": "end"};
      plot.append(
        createSvgElement("path", {class: "grid", d: `M${MARGIN.left},${getY(value)}h${width}`}),
        createSvgElement("text", position, this.formatValue(value)));
    }
    this.series.forEach(({className}, index) => {
      const line = points.map(({timeMs, values}) => `${getX(timeMs)},${getY(values[index])}`);
      const path = `M${line.join("L")}`;
      plot.append(createSvgElement("g", {class: className},
        createSvgElement("path", {class: "area", d: `${path}V${bottom}H${MARGIN.left}Z`}),
        createSvgElement("path", {class: "line", d: path})));
    });
    if (this.selectedIndex === null) return;
    const x = getX(points[this.getLegendIndex()].timeMs);
    plot.append(createSvgElement("path", {class: "cursor", d: `M${x},${MARGIN.top}V${bottom}`}));
  }

  /** @param {number} width */
  createTimeLabels(width) {
    const durationMs = this.getDurationMs();
    const lastIndex =
      Math.floor(Math.min(width / MIN_TIME_LABEL_DISTANCE, durationMs / 1000)) || 1;
    return Array.from({length: lastIndex + 1}, (_, index) => createSvgElement("text", {
      "x": MARGIN.left + width * index / lastIndex,
      "y": HEIGHT - 5,
      "text-anchor": {0: "start", [lastIndex]: "end"}[index] || "middle",
    }, this.formatAxisTime(this.points[0].timeMs + durationMs * index / lastIndex)));
  }

  drawLegend() {
    const point = this.points[this.getLegendIndex()];
    this.legend.replaceChildren(
      ...this.series.map(({label, className}, index) => createElement(
        "span", {class: `key ${className}`}, `${label} `,
        createElement("strong", {}, point ? this.formatValue(point.values[index]) : "–"))),
      createElement("time", {}, point ? this.formatAxisTime(point.timeMs) : ""));
  }
}
