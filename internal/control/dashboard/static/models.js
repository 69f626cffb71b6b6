// The models, each judged by its own rating. A sum over them would hide one that is overloaded beside one that is idle.

import { bar, byId, count, drawTable, html, percent, usd, warning } from "./draw.js";

/**
 * @typedef {{version: string, weight: number, goal: number, rated_qps: number, serving: number, usd_per_hour: number,
 *   bill_share: number, offered_qps: number, refused_qps: number, rejected_qps: number, over_rating?: boolean,
 *   recent: {queries: number, missed: number, p50_ms: number, p99_ms: number}, copies?: Copies, shadow?: Shadow}} ModelVersion
 * @typedef {{p50_ms: number, p99_ms: number, mean_score: number}} Side
 * @typedef {{share: number, answered: number, skipped: number, rejected: number, failed: number, not_finite: number, error?: string,
 *   own: Side, callers: Side, averaged: number, mean_difference: number, ranked: number, agreement: number, same_best_10: number}} Shadow
 * @typedef {{memory_gb: number, held: number, loading?: number, failed?: number, zones?: string[]}} Copies
 * @typedef {{total_gb: number, used_gb: number}} Memory
 * @typedef {{version: string, phase: string, detail?: string}} Rollout
 * @typedef {{name: string, rank: number, trouble?: string, rollout?: Rollout, versions: ModelVersion[]}} Model
 * @typedef {ModelVersion & {id: string, rollout?: Rollout, trouble?: string}} Row
 */

/** The share of queries that is promised to be in time. */
export const promised = 0.99;
/** A cluster may have 1,000 models. The filter finds any that isn't among the worst. */
const shownModels = 50;

/** @type {(models: Model[]) => Row[]} */
const rowsOf = (models) =>
  models.flatMap((m) =>
    m.versions.map((v) => {
      const id = `${m.name}/${v.version}`;
      const rollout = m.rollout?.version === v.version ? m.rollout : undefined;
      return { ...v, id, rollout, trouble: m.trouble?.startsWith(`${id} `) ? m.trouble : undefined };
    }),
  );

/** @type {(v: Row) => number} */
const inTime = (v) => 1 - v.recent.missed / Math.max(1, v.recent.queries);
/** @type {(v: Row) => number} */
const excess = (v) => v.offered_qps - v.rated_qps;
/** @type {(bad: boolean, text: string) => string | Node} */
const redIf = (bad, text) => (bad ? html("b", "red", text) : text);

/**
 * Describes the first of some versions, and counts the others.
 * @param {Row[]} rows
 * @param {(v: Row) => string} describe
 * @returns {string | undefined}
 */
function first([worst, ...others], describe) {
  return worst && describe(worst) + (others.length > 0 ? ` (and ${count(others.length)} more)` : "");
}

/**
 * Names the version that is furthest over its rating, if any is over.
 * @param {Model[]} models
 * @returns {string | undefined}
 */
export function overRating(models) {
  const over = rowsOf(models).filter((v) => v.over_rating);
  over.sort((a, b) => excess(b) - excess(a));
  return first(over, (v) => `${v.id} gets ${count(v.offered_qps)}, and is rated for ${count(v.rated_qps)}`);
}

/**
 * Names the version with the least share in time, if any has less than is promised.
 * @param {Model[]} models
 * @returns {string | undefined}
 */
export function underPromise(models) {
  const under = rowsOf(models).filter((v) => inTime(v) < promised);
  under.sort((a, b) => inTime(a) - inTime(b));
  return first(under, (v) => `${v.id} has ${percent(inTime(v))} in time`);
}

/** @type {(c: Copies) => Node} */
const copies = (c) =>
  html("span", "", count(c.held), c.loading ? `, ${count(c.loading)} loading` : "", c.failed ? html("b", "red", `, ${count(c.failed)} failed`) : "");

/** @type {import("./draw.js").Column<Row>[]} */
const sharedColumns = [
  { title: "copies", cell: (v) => (v.copies ? copies(v.copies) : "") },
  { title: "zones", cell: (v) => v.copies?.zones?.join(" ") ?? "" },
  { title: "GB each", cell: (v) => String(v.copies?.memory_gb ?? "") },
];

/** @type {import("./draw.js").Column<Row>[]} */
const ownColumns = [{ title: "serving", cell: (v) => count(v.serving) }];

/**
 * Draws the worst of the models that match the filter.
 * @param {Model[]} models
 * @param {Memory | undefined} memory
 * @returns {Set<string>} their names
 */
export function drawModels(models, memory) {
  const match = /** @type {HTMLInputElement} */ (byId("model-match")).value.trim();
  const matching = models.filter((m) => m.name.includes(match)).sort((a, b) => a.rank - b.rank);
  const shown = matching.slice(0, shownModels);
  byId("listed").hidden = models.length === 0;
  byId("model-counts").textContent =
    `${count(models.length)} in all, ${count(models.filter((m) => m.trouble).length)} in trouble; ${count(shown.length)} shown. ` +
    (memory ? `Copies take ${count(memory.used_gb)} of ${count(memory.total_gb)} GB. ` : "") +
    "The share in time, the misses and the latency are for the last 30 s.";
  drawTable("models", rowsOf(shown), [
    { title: "version", text: true, cell: (v) => v.id },
    { title: "weight", cell: (v) => bar(v.weight) },
    { title: "goal", cell: (v) => percent(v.goal) },
    { title: "queries/s", cell: (v) => redIf(v.over_rating === true, count(v.offered_qps)) },
    { title: "rating", cell: (v) => count(v.rated_qps) },
    { title: "in time", cell: (v) => (v.recent.queries > 0 ? redIf(inTime(v) < promised, percent(inTime(v))) : "") },
    { title: "missed", cell: (v) => warning(v.recent.missed) },
    { title: "refused/s", cell: (v) => warning(v.refused_qps) },
    { title: "rejected/s", cell: (v) => warning(v.rejected_qps) },
    { title: "median", cell: (v) => (v.recent.p50_ms > 0 ? `${v.recent.p50_ms} ms` : "") },
    { title: "p99", cell: (v) => (v.recent.p99_ms > 0 ? `${v.recent.p99_ms} ms` : "") },
    ...(memory ? sharedColumns : ownColumns),
    { title: "an hour", cell: (v) => usd(v.usd_per_hour) },
    { title: "of bill", cell: (v) => percent(v.bill_share) },
    { title: "notes", text: true, cell: notes },
  ]);
  drawShadows(rowsOf(shown));
  return new Set(shown.map((m) => m.name));
}

/** @type {(x: number) => string} */
const fourDigits = (x) => String(Number(x.toPrecision(4)));

/** @param {Row[]} rows */
function drawShadows(rows) {
  const shadows = rows.flatMap((v) => (v.shadow ? [{ ...v.shadow, id: v.id }] : []));
  byId("shadowed").hidden = shadows.length === 0;
  drawTable("shadows", shadows, [
    { title: "version", text: true, cell: (s) => s.id },
    { title: "share", cell: (s) => percent(s.share) },
    { title: "answered", cell: (s) => count(s.answered) },
    { title: "skipped", cell: (s) => count(s.skipped) },
    { title: "rejected", cell: (s) => warning(s.rejected) },
    { title: "failed", cell: (s) => warning(s.failed) },
    { title: "not finite", cell: (s) => warning(s.not_finite) },
    { title: "median", cell: (s) => (s.answered > 0 ? `${s.own.p50_ms} (${s.callers.p50_ms}) ms` : "") },
    { title: "p99", cell: (s) => (s.answered > 0 ? `${s.own.p99_ms} (${s.callers.p99_ms}) ms` : "") },
    { title: "mean score", cell: (s) => (s.averaged > 0 ? `${fourDigits(s.own.mean_score)} (${fourDigits(s.callers.mean_score)})` : "") },
    { title: "difference", cell: (s) => (s.averaged > 0 ? fourDigits(s.mean_difference) : "") },
    { title: "agreement", cell: (s) => (s.ranked > 0 ? s.agreement.toFixed(3) : "") },
    { title: "same best 10", cell: (s) => (s.ranked > 0 ? percent(s.same_best_10) : "") },
    { title: "last error", text: true, cell: (s) => s.error ?? "" },
  ]);
}

/** @type {(v: Row) => Node} */
function notes(v) {
  const rollout = v.rollout?.phase === "done" ? "" : [v.rollout?.phase, v.rollout?.detail].filter(Boolean).join(": ");
  return html("span", "", v.trouble ? html("p", "red", v.trouble) : "", rollout);
}
