// The models, each judged by its own rating. A sum over them would hide one that is overloaded beside one that is idle.

import { bar, byId, count, drawTable, html, percent, usd, warning } from "./draw.js";

/**
 * @typedef {{version: string, weight: number, goal: number, rated_qps: number, serving: number, usd_per_hour: number,
 *   offered_qps: number, in_time_qps: number, refused_qps: number, rejected_qps: number}} ModelVersion
 * @typedef {{version: string, phase: string, detail?: string}} Rollout
 * @typedef {{name: string, rollout?: Rollout, versions: ModelVersion[]}} Model
 * @typedef {ModelVersion & {id: string, rollout?: Rollout}} Row
 */

/** The share of queries that is promised to be in time. */
export const promised = 0.99;

/** @type {(models: Model[]) => Row[]} */
const rowsOf = (models) =>
  models.flatMap((m) =>
    m.versions.map((v) => ({ ...v, id: `${m.name}/${v.version}`, rollout: m.rollout?.version === v.version ? m.rollout : undefined })),
  );

/**
 * A query that the model rejects is the client's error, so it isn't a miss.
 * @type {(v: Row) => number}
 */
const inTime = (v) => (v.offered_qps > v.rejected_qps ? v.in_time_qps / (v.offered_qps - v.rejected_qps) : 1);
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
  const over = rowsOf(models).filter((v) => excess(v) > 0);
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

/**
 * @param {Model[]} models
 * @returns {void}
 */
export function drawModels(models) {
  const rows = rowsOf(models);
  byId("listed").hidden = rows.length === 0;
  drawTable("models", rows, [
    { title: "version", text: true, cell: (v) => v.id },
    { title: "weight", cell: (v) => bar(v.weight) },
    { title: "goal", cell: (v) => percent(v.goal) },
    { title: "queries/s", cell: (v) => redIf(excess(v) > 0, count(v.offered_qps)) },
    { title: "in time", cell: (v) => (v.offered_qps > 0 ? redIf(inTime(v) < promised, percent(v.in_time_qps / v.offered_qps)) : "") },
    { title: "refused/s", cell: (v) => warning(v.refused_qps) },
    { title: "rejected/s", cell: (v) => warning(v.rejected_qps) },
    { title: "rating", cell: (v) => count(v.rated_qps) },
    { title: "serving", cell: (v) => count(v.serving) },
    { title: "an hour", cell: (v) => usd(v.usd_per_hour) },
    { title: "rollout", text: true, cell: (v) => [v.rollout?.phase, v.rollout?.detail].filter(Boolean).join(": ") },
  ]);
}
