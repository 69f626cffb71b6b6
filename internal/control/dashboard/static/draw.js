// Charts and tables. Every string reaches the page as a text node, so no name or reason can become markup.

/** @typedef {{name: string, color: string, values: number[]}} Series */
/** @typedef {{figure: string, note: string, alarm: boolean, series: Series[]}} Panel */
/**
 * @template Row
 * @typedef {{title: string, text?: boolean, cell: (row: Row) => string | Node}} Column
 */

const width = 320;
const height = 130;
const left = 38;
const top = 6;
const bottom = height - 16;
/** Samples further apart than this many seconds aren't joined by a line. */
const longestGap = 5;
export const count = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
export const usd = new Intl.NumberFormat("en", { style: "currency", currency: "USD" }).format;
export const percent = new Intl.NumberFormat("en", { style: "percent", maximumFractionDigits: 1 }).format;
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/**
 * @param {string} tag
 * @param {string} className
 * @param {...(string | Node)} children
 * @returns {HTMLElement}
 */
export function html(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(string | Node)} children
 * @returns {SVGElement}
 */
function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function byId(id) {
  const element = document.getElementById(id);
  if (!element) {
    throw new Error(`the page has no #${id}`);
  }
  return element;
}

/**
 * Returns a round number a little above a value.
 * @param {number} value
 * @returns {number}
 */
function ceiling(value) {
  const unit = 10 ** Math.floor(Math.log10(value || 1));
  return unit * ([1, 1.2, 1.6, 2, 3, 4, 5, 6, 8, 10].find((n) => n * unit > value * 1.02) ?? 12);
}

/**
 * @param {number[]} ages in seconds, oldest first
 * @param {Series[]} series
 * @returns {SVGElement}
 */
function chart(ages, series) {
  const minutes = Math.max(1, Math.ceil(Math.floor(ages[0] ?? 0) / 60));
  const most = ceiling(Math.max(0, ...series.flatMap((s) => s.values)));
  const x = (/** @type {number} */ age) => width - ((width - left) * age) / (60 * minutes);
  const y = (/** @type {number} */ value) => bottom - ((bottom - top) * value) / most;
  const grid = [0, most / 2, most].flatMap((value) => [
    svg("line", { x1: left, x2: width, y1: y(value), y2: y(value) }),
    svg("text", { x: left - 5, y: y(value) + 3, "text-anchor": "end" }, compact.format(value)),
  ]);
  const lines = series.map((s) => {
    const steps = ages.map((age, i) => {
      const joined = (ages[i - 1] ?? Infinity) - age < longestGap;
      return `${joined ? "L" : "M"}${x(age).toFixed(1)},${y(s.values[i] ?? 0).toFixed(1)}`;
    });
    return svg("path", { class: s.color, d: steps.join("") });
  });
  return svg(
    "svg",
    { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": series.map((s) => s.name).join(", ") },
    ...grid,
    svg("text", { x: left, y: height - 2 }, `${minutes} min ago`),
    svg("text", { x: width, y: height - 2, "text-anchor": "end" }, "now"),
    ...lines,
  );
}

/**
 * Replaces what is under a section's heading.
 * @param {string} id
 * @param {number[]} ages
 * @param {Panel} panel
 * @returns {void}
 */
export function drawPanel(id, ages, { figure, note, alarm, series }) {
  const section = byId(id);
  section.replaceChildren(
    ...section.querySelectorAll("h2"),
    html("p", alarm ? "figure red" : "figure", figure),
    html("p", "note", note),
    chart(ages, series),
    html("p", "legend", ...series.map((s) => html("span", s.color, s.name))),
  );
}

/**
 * @template Row
 * @param {string} id
 * @param {Row[]} rows
 * @param {Column<Row>[]} columns
 * @returns {void}
 */
export function drawTable(id, rows, columns) {
  byId(id).replaceChildren(
    html("tr", "", ...columns.map((c) => html("th", c.text ? "text" : "", c.title))),
    ...rows.map((row) => html("tr", "", ...columns.map((c) => html("td", c.text ? "text" : "", c.cell(row))))),
  );
}

/**
 * @param {number} n
 * @returns {string | Node}
 */
export const warning = (n) => (n > 0 ? html("b", "orange", count(n)) : "0");

/**
 * @param {number} share
 * @returns {Node}
 */
export function bar(share) {
  const progress = document.createElement("progress");
  progress.value = share;
  return html("span", "", progress, percent(share));
}
