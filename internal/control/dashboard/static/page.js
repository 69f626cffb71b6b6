// Polls the status and draws it. The types mirror those of the Go package telemetry.

import { bar, byId, count, drawPanel, drawTable, html, percent, usd, warning } from "./draw.js";
import { drawForecast } from "./forecast.js";
import { drawModels, overRating, promised, underPromise } from "./models.js";
import { drawTroubles, drawWorkers } from "./troubles.js";

/** @typedef {{rated_qps: number, budget_usd_per_hour: number, usd_per_hour: number}} Limits */
/**
 * @typedef {Limits & {age_s: number, offered_qps: number, in_time_qps: number, missed_qps: Record<string, number>,
 *   p50_ms: number, p99_ms: number, demand_qps?: number, forecast_qps?: number}} Sample
 * @typedef {{name: string, usd_per_hour: number, machines: number, booting: number, serving: number, warned: number,
 *   throttled: number, speed: number, work_share: number, model?: string}} MachineType
 * @typedef {{name: string, reporting: boolean, version: number, machines: number, offered_qps: number,
 *   waiting: number, in_flight: number}} Dispatcher
 * @typedef {{name: string, state: string, weight: number, share: number, offered_qps: number, in_time_qps: number,
 *   refused_qps: number, bill_share: number, usd_per_hour: number}} Tenant
 * @typedef {{usd_per_hour: number, cores_usd_per_hour: number, traffic_usd_per_hour: number}} AllIn
 * @typedef {{name: string, avoided: boolean, offered_qps: number, planned_share: number, crossed_share: number,
 *   serving: number, dispatchers: number}} Zone
 * @typedef {import("./models.js").Model} Model
 * @typedef {Limits & {version: number, hash: string, reason: string, machines: number}} Version
 * @typedef {Limits & import("./troubles.js").Troubles & {controller: {name: string, term: number}, version: number, policy: string,
 *   ledger_usd_per_hour: number, cut_pending: boolean, restore_unconfirmed?: string, traffic: Sample, history?: Sample[], types: MachineType[],
 *   all_in: AllIn, zones?: Zone[],
 *   dispatchers: Dispatcher[], models?: Model[], memory?: import("./models.js").Memory,
 *   tenants?: Tenant[], versions?: Version[]} & import("./forecast.js").Outlook} Status
 */

const pollMs = 1000;
const patienceMs = 5000;
/** A pool may have 12,000 workers. The filter finds any that isn't among the first. */
const shownWorkers = 100;
/** @type {[cause: string, color: string][]} */
const causes = [
  ["overloaded", "orange"],
  ["deadline_exceeded", "red"],
  ["late", "purple"],
  ["short", "teal"],
  ["unavailable", "blue"],
  ["model_error", "brown"],
  ["duplicate", "green"],
  ["invalid", "grey"],
];
/** A duplicate or malformed query is the client's error, so it isn't a miss. */
const misses = ["overloaded", "deadline_exceeded", "late", "short", "unavailable", "model_error"];

const price = new Intl.NumberFormat("en", { style: "currency", currency: "USD", maximumFractionDigits: 4 }).format;

/**
 * @param {Status} status
 * @returns {void}
 */
function drawCharts(status) {
  const history = status.history ?? [];
  const now = status.traffic;
  const ages = history.map((s) => s.age_s);
  /** @type {(name: string, color: string, value: (s: Sample) => number) => import("./draw.js").Series} */
  const line = (name, color, value) => ({ name, color, values: history.map(value) });

  drawPanel("spend", ages, {
    figure: `${usd(status.usd_per_hour)} an hour`,
    note: `budget ${usd(status.budget_usd_per_hour)}${status.cut_pending ? " (cut pending)" : ""}; ` +
      (status.restore_unconfirmed ? `the restore is unconfirmed: ${status.restore_unconfirmed}; ` : "") +
      `the cloud bills at most ${usd(status.ledger_usd_per_hour)}; ${usd(status.all_in.usd_per_hour)} all in, ` +
      `with ${usd(status.all_in.cores_usd_per_hour)} of cores and ${usd(status.all_in.traffic_usd_per_hour)} of traffic`,
    alarm: status.ledger_usd_per_hour > status.budget_usd_per_hour || Boolean(status.restore_unconfirmed),
    series: [line("committed", "blue", (s) => s.usd_per_hour), line("budget", "limit", (s) => s.budget_usd_per_hour)],
  });
  const overloaded = overRating(status.models ?? []);
  drawPanel("load", ages, {
    figure: `${count(now.offered_qps)} queries/s`,
    note: overloaded ?? `rated for ${count(status.rated_qps)}`,
    alarm: overloaded !== undefined || now.offered_qps > status.rated_qps,
    series: [
      line("offered", "blue", (s) => s.offered_qps),
      line("in time", "green", (s) => s.in_time_qps),
      line("rating", "limit", (s) => s.rated_qps),
    ],
  });
  drawPanel("latency", ages, {
    figure: now.p99_ms > 0 ? `p99 ${now.p99_ms} ms` : "no answers",
    note: now.p99_ms > 0 ? `median ${now.p50_ms} ms` : "in the last second",
    alarm: false,
    series: [line("p99", "blue", (s) => s.p99_ms), line("median", "green", (s) => s.p50_ms)],
  });
  const missed = misses.reduce((sum, cause) => sum + (now.missed_qps[cause] ?? 0), 0);
  const ended = now.in_time_qps + missed;
  const worst = underPromise(status.models ?? []);
  drawPanel("misses", ages, {
    figure: ended > 0 ? `${percent(now.in_time_qps / ended)} in time` : "no queries",
    note: [`${count(missed)} a second missed`, worst].filter(Boolean).join("; "),
    alarm: worst !== undefined || now.in_time_qps < promised * ended,
    series: causes.map(([cause, color]) => line(cause.replace("_", " "), color, (s) => s.missed_qps[cause] ?? 0)),
  });
}

/**
 * @param {Status} status
 * @param {Set<string>} shownModels The other models' types are left out.
 * @returns {void}
 */
function drawTables(status, shownModels) {
  const tenants = status.tenants ?? [];
  byId("sharing").hidden = tenants.length === 0;
  drawTable("tenants", tenants, [
    { title: "tenant", text: true, cell: (t) => (t.state === "active" ? t.name : html("span", "grey", `${t.name} (${t.state})`)) },
    { title: "weight", cell: (t) => String(t.weight) },
    { title: "share of rating", cell: (t) => (t.weight > 0 ? percent(t.share) : "only the spare") },
    { title: "queries/s", cell: (t) => count(t.offered_qps) },
    { title: "in time/s", cell: (t) => count(t.in_time_qps) },
    { title: "refused/s", cell: (t) => warning(t.refused_qps) },
    { title: "share of bill", cell: (t) => bar(t.bill_share) },
    { title: "an hour", cell: (t) => usd(t.usd_per_hour) },
  ]);
  const zones = status.zones ?? [];
  byId("zoned").hidden = zones.length === 0;
  drawTable("zones", zones, [
    { title: "zone", text: true, cell: (z) => (z.avoided ? html("b", "red", `${z.name} (avoided)`) : z.name) },
    { title: "queries/s", cell: (z) => count(z.offered_qps) },
    { title: "crossing", cell: (z) => percent(z.crossed_share) },
    { title: "machines", cell: (z) => count(z.serving) },
    { title: "dispatchers", cell: (z) => count(z.dispatchers) },
    { title: "rented for", cell: (z) => bar(z.planned_share) },
  ]);
  const types = status.types.filter((t) => !t.model || shownModels.has(t.model));
  drawTable("types", types, [
    { title: "type", text: true, cell: (t) => t.name },
    { title: "price", cell: (t) => price(t.usd_per_hour) },
    { title: "in pool", cell: (t) => count(t.machines) },
    { title: "serving", cell: (t) => count(t.serving) },
    { title: "booting", cell: (t) => count(t.booting) },
    { title: "warned", cell: (t) => warning(t.warned) },
    { title: "throttled", cell: (t) => warning(t.throttled) },
    { title: "speed", cell: (t) => (t.serving > 0 ? `${t.speed.toFixed(2)}×` : "") },
    { title: "share of work", cell: (t) => bar(t.work_share) },
  ]);
  drawTable("dispatchers", status.dispatchers, [
    { title: "name", text: true, cell: (d) => d.name },
    { title: "version", cell: (d) => (d.reporting ? String(d.version) : html("b", "red", "silent")) },
    { title: "machines", cell: (d) => count(d.machines) },
    { title: "queries/s", cell: (d) => count(d.offered_qps) },
    { title: "waiting", cell: (d) => count(d.waiting) },
    { title: "batches in flight", cell: (d) => count(d.in_flight) },
  ]);
  drawTable("versions", (status.versions ?? []).toReversed(), [
    { title: "version", cell: (v) => String(v.version) },
    { title: "reason", text: true, cell: (v) => v.reason },
    { title: "machines", cell: (v) => count(v.machines) },
    { title: "an hour", cell: (v) => usd(v.usd_per_hour) },
    { title: "rating", cell: (v) => count(v.rated_qps) },
    { title: "hash", cell: (v) => html("code", "grey", v.hash.slice(0, 8)) },
  ]);
}

/**
 * @template T
 * @param {string} path
 * @returns {Promise<T>}
 */
async function get(path) {
  const response = await fetch(new URL(path, location.origin), { signal: AbortSignal.timeout(patienceMs) });
  /** @type {T & {error?: string}} */
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.error);
  }
  return body;
}

/** A status takes the leader about 30 ms at 1,000 models. So it is used for one more poll for each so many models. */
const modelsPerPoll = 250;
/** @type {{status: Status, pollsLeft: number} | undefined} */
let kept;

/** @returns {Promise<Status>} */
async function recentStatus() {
  if (!kept || kept.pollsLeft < 1) {
    /** @type {Status} */
    const status = await get("v1/status?history=true");
    kept = { status, pollsLeft: 1 + (status.models?.length ?? 0) / modelsPerPoll };
  }
  kept.pollsLeft--;
  return kept.status;
}

/** @returns {Promise<void>} */
async function poll() {
  const problem = byId("problem");
  try {
    const status = await recentStatus();
    const { name, term } = status.controller;
    byId("identity").textContent = `version ${status.version} · policy ${status.policy} · led by ${name} in term ${term}`;
    drawCharts(status);
    drawForecast(status, status.history ?? []);
    const shownModels = drawModels(status.models ?? [], status.memory);
    drawTables(status, shownModels);
    drawTroubles(status);
    const match = /** @type {HTMLInputElement} */ (byId("match")).value.trim();
    drawWorkers(await get(`v1/workers?${new URLSearchParams({ match, limit: String(shownWorkers) })}`));
    problem.hidden = true;
  } catch (error) {
    problem.textContent = `Not live: ${error instanceof Error ? error.message : String(error)}`;
    problem.hidden = false;
  }
  setTimeout(poll, pollMs);
}

void poll();
