// Polls GET /v1/overview and renders it. Server data reaches the document only as text nodes.

/**
 * @typedef {{max_ms: number | null, rate: number}} LatencyBucket
 * @typedef {{sku: string, lines_per_second: number, stock: {min: number, max: number} | null}} HotSKU
 * @typedef {{group: string, kind: string, leader: string, reporting_replicas: number, in_doubt: number, oldest_in_doubt_ms: number}} Group
 * @typedef {{name: string, role: string, zone: string, state: string, problems: string[], spare: boolean, standby: boolean, release: string, led_groups: string}} ClusterNode
 * @typedef {{epoch: number, cluster_version: number, operations: string[], retired_nodes: string[]}} Topology
 * @typedef {{state: string, headline: string, causes: string[], warnings: string[]}} Verdict
 * @typedef {{node: string, verdict: Verdict, has_rates: boolean, commit_rate: number, arrival_rate: number,
 *   outcome_rates: Record<string, number>, outcome_classes: Record<string, string>, replay_rate: number, latency: LatencyBucket[], hot_skus: HotSKU[], groups: Group[], nodes: ClusterNode[],
 *   topology: Topology}} Overview
 */

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
const CLIENT_TIMEOUT_MS = 500;
const HISTORY_SECONDS = 120;
// Samples that are further apart are not joined, so that the chart shows the gap.
const MAX_SAMPLE_GAP_SECONDS = 2.5;
// A node refuses a longer header without an answer that the page could read.
const TOKEN_PATTERN = /^[!-~]{1,4096}$/;
const TOKEN_STORAGE_KEY = "checkoutdb-admin-token";
const NODE_STATE_ORDER = ["unreachable", "cut-off", "degraded", "pending", "up"];

/** @type {{seconds: number, rates: Record<string, number>}[]} Rates by series, oldest first. */
let rateHistory = [];
/** Each outcome's class. Outcomes keep their rows, so that the table does not change its height every second. */
const seenOutcomes = new Map([["ok", "committed"]]);
let pollTimer = 0;

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
/** @param {number[]} values */
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
/** @param {number} value */
const formatCount = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
/** @param {number} value */
const formatShortCount = (value) => (value < 100000 ? formatCount(value) : value.toLocaleString("en", { notation: "compact", roundingMode: "floor" }));
/** @param {number} part @param {number} total */
const formatShare = (part, total) => (total > 0 ? `${((100 * part) / total).toFixed(1)}%` : "–");
/** @param {LatencyBucket} bucket */
const exceedsTimeout = (bucket) => (bucket.max_ms ?? Infinity) > CLIENT_TIMEOUT_MS;

/** @param {string} tag @param {string} className @param {...(Node | string)} children */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {string} className @param {...(Node | string)} cells */
const createRow = (className, ...cells) => createElement("tr", className, ...cells.map((cell) => createElement("td", "", cell)));

/** @param {string} id @param {string} text @param {string} [className] */
function setText(id, text, className) {
  // An unchanged text keeps its selection, and is not announced again.
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
  if (className !== undefined) getElement(id).className = className;
}

/** @param {Overview} overview */
function renderOutcomes(overview) {
  const { has_rates: hasRates, commit_rate: commitRate, arrival_rate: arrivalRate, outcome_rates: rates, replay_rate: replayRate } = overview;
  const answerRate = sumValues(Object.values(rates)) + replayRate;
  setText("committed", hasRates ? formatCount(commitRate) : "–");
  setText("received", hasRates ? `${formatCount(arrivalRate)} requests/s received` : "measuring");
  setText("duplicates", formatShare(replayRate, answerRate));
  setText("replays", hasRates ? `${formatCount(replayRate)} replays/s` : "measuring");

  const sample = { received: arrivalRate, committed: commitRate, declined: 0, failed: 0 };
  for (const [outcome, outcomeClass] of Object.entries(overview.outcome_classes)) {
    if (outcomeClass !== "committed") sample[outcomeClass === "declined" ? "declined" : "failed"] += rates[outcome];
    seenOutcomes.set(outcome, outcomeClass);
  }
  /** @param {string} className @param {string} label @param {number} rate */
  const createRateRow = (className, label, rate) => createRow(className, label, formatCount(rate), formatShare(rate, answerRate));
  getElement("outcomes").replaceChildren(
    createRow("received", "received", formatCount(arrivalRate), ""),
    ...[...seenOutcomes].map(([outcome, outcomeClass]) => createRateRow(outcomeClass, outcome === "ok" ? "created" : outcome, rates[outcome] ?? 0)),
    createRateRow("", "replayed", replayRate),
  );
  getElement("outcomes").hidden = !hasRates;
  if (hasRates) renderHistory(sample);
}

/** @param {Record<string, number>} latestRates */
function renderHistory(latestRates) {
  const nowSeconds = Date.now() / 1000;
  const startSeconds = nowSeconds - HISTORY_SECONDS;
  rateHistory = [...rateHistory.filter(({ seconds }) => seconds >= startSeconds), { seconds: nowSeconds, rates: latestRates }];
  const peakRate = Math.max(1, ...rateHistory.flatMap(({ rates }) => Object.values(rates)));
  for (const series of Object.keys(latestRates)) {
    const commands = rateHistory.map(({ seconds, rates }, i) => {
      const isJoined = i > 0 && seconds - rateHistory[i - 1].seconds <= MAX_SAMPLE_GAP_SECONDS;
      return `${isJoined ? "L" : "M"}${seconds - startSeconds},${100 - (100 * rates[series]) / peakRate}`;
    });
    getElement(`history-${series}`).setAttribute("d", rateHistory.some(({ rates }) => rates[series] > 0) ? commands.join(" ") : "");
  }
  setText("history-scale", `Last 2 minutes, 0 to ${formatCount(peakRate)}/s`);
}

/** @param {LatencyBucket[]} buckets */
function renderLatency(buckets) {
  const totalRate = sumValues(buckets.map((bucket) => bucket.rate));
  const labels = buckets.map((bucket, i) => (bucket.max_ms === null ? `> ${buckets[i - 1].max_ms} ms` : `≤ ${bucket.max_ms} ms`));
  let cumulativeRate = 0;
  const p99Index = buckets.findIndex((bucket) => (cumulativeRate += bucket.rate) >= 0.99 * totalRate);
  setText("p99", totalRate > 0 ? labels[p99Index] : "–", exceedsTimeout(buckets[p99Index]) ? "failed" : "");
  const lateRate = sumValues(buckets.filter(exceedsTimeout).map((bucket) => bucket.rate));
  setText("timeouts", `${formatShare(lateRate, totalRate)} over ${CLIENT_TIMEOUT_MS} ms`);
  getElement("latency").replaceChildren(...buckets.map((bucket, i) => {
    const bar = createElement("div", "bar");
    bar.style.width = `${(100 * bucket.rate) / (totalRate || 1)}%`;
    return createRow(exceedsTimeout(bucket) ? "failed" : "", labels[i], bar, bucket.rate > 0 ? formatShare(bucket.rate, totalRate) : "");
  }));
}

/** @param {HotSKU["stock"]} stock @returns {string[]} The free stock, and what in-doubt transactions hold. */
function formatStock(stock) {
  if (!stock) return ["unknown", ""];
  if (stock.max === 0) return ["sold out", ""];
  return [formatShortCount(stock.min), formatShortCount(stock.max - stock.min)];
}

/** @param {HotSKU[]} hotSKUs */
function renderHotSKUs(hotSKUs) {
  getElement("hot-skus").replaceChildren(...hotSKUs.map(({ sku, lines_per_second: rate, stock }) =>
    createRow(stock?.max === 0 ? "declined" : "", sku, formatShortCount(rate), ...formatStock(stock))));
}

/** @param {Group[]} groups */
function renderInDoubt(groups) {
  // One checkout is in doubt in groups of several kinds, so a sum over all kinds would count it repeatedly.
  const counts = [...Map.groupBy(groups, (group) => group.kind).values()].map((members) => sumValues(members.map((group) => group.in_doubt)));
  const oldestMilliseconds = Math.max(0, ...groups.map((group) => group.oldest_in_doubt_ms));
  setText("in-doubt", formatCount(Math.max(0, ...counts)), oldestMilliseconds > CLIENT_TIMEOUT_MS ? "failed" : "");
  setText("in-doubt-age", `oldest ≥ ${formatCount(oldestMilliseconds)} ms`);
}

/** @param {Verdict} verdict */
function renderVerdict({ state, headline, causes, warnings }) {
  document.title = `${headline} · checkoutdb`;
  getElement("verdict").dataset.state = state;
  setText("headline", headline);
  getElement("causes").replaceChildren(...causes.map((text) => createElement("li", "", text)));
  getElement("warnings").replaceChildren(...warnings.map((text) => createElement("li", "", text)));
}

const clearVerdict = () => renderVerdict({ state: "pending", headline: "Unknown whether checkouts work", causes: [], warnings: [] });

/** @param {Overview} overview */
function renderZones({ nodes }) {
  const zones = [...Map.groupBy(nodes, (node) => node.zone)].sort(([a], [b]) => a.localeCompare(b));
  zones.forEach(([zone, members], i) => {
    // The cards persist across updates, so that their scroll positions do.
    const card = getElement("zones").children[i] ??
      getElement("zones").appendChild(createElement("div", "card", createElement("h2", ""), createElement("div", "nodes")));
    card.children[0].textContent = `Zone ${zone}: ${members.filter((node) => node.state === "up").length} of ${members.length} nodes healthy`;
    members.sort((a, b) => NODE_STATE_ORDER.indexOf(a.state) - NODE_STATE_ORDER.indexOf(b.state));
    card.children[1].replaceChildren(...members.map((node) => {
      const details = [node.spare && "spare", node.standby && "no active group", node.state !== "up" && node.state.replace("-", " "), ...node.problems, node.led_groups && `leads ${node.led_groups}`].filter(Boolean);
      return createElement("div", `node ${node.state}`, node.name, createElement("span", "", details.join(" · ")));
    }));
  });
  for (const card of Array.from(getElement("zones").children).slice(zones.length)) card.remove();
}

/** @param {string} term @param {string[]} lines @param {string} [className] */
const createDefinition = (term, lines, className = "") =>
  createElement("div", "", createElement("dt", "", term), ...(lines.length > 0 ? lines : ["none"]).map((line) => createElement("dd", className, line)));

/** @param {string} term @param {ClusterNode[]} spares */
function createSpareDefinition(term, spares) {
  const healthyCount = spares.filter((node) => node.state === "up").length;
  const hasFault = spares.some((node) => node.state !== "up" && node.state !== "pending");
  return createDefinition(term, spares.length > 0 ? [`${healthyCount} of ${spares.length} healthy`] : [], hasFault ? "failed" : "");
}

/** @param {Overview} overview */
function renderTopology({ nodes, topology }) {
  const releases = [...Map.groupBy(nodes.filter((node) => node.release), (node) => node.release)].sort(([a], [b]) => a.localeCompare(b));
  getElement("topology").replaceChildren(
    createDefinition("Topology epoch", topology.epoch > 0 ? [String(topology.epoch)] : []),
    createDefinition("Cluster version", [String(topology.cluster_version)]),
    createDefinition("Releases", releases.map(([release, { length }]) => `${release} on ${length} ${length === 1 ? "node" : "nodes"}`)),
    createSpareDefinition("Order spares", nodes.filter((node) => node.spare && node.role === "order")),
    createSpareDefinition("Payment spares", nodes.filter((node) => node.spare && node.role === "payment")),
    createDefinition("Operations", topology.operations, topology.operations.length > 0 ? "running" : ""),
    createDefinition("Retired", topology.retired_nodes),
  );
}

/** @param {Overview} overview */
function renderOverview(overview) {
  setText("source", `as seen from node ${overview.node} at ${new Date().toLocaleTimeString()}`);
  renderVerdict(overview.verdict);
  renderOutcomes(overview);
  renderLatency(overview.latency);
  renderHotSKUs(overview.hot_skus);
  renderInDoubt(overview.groups);
  renderZones(overview);
  renderTopology(overview);
}

/** @param {string} message Empty to clear the error. */
function showError(message) {
  setText("error", message);
  getElement("error").hidden = !message;
  getElement("dashboard").classList.toggle("stale", Boolean(message));
}

/** @param {string | null} token */
function setToken(token) {
  if (token) sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
  else sessionStorage.removeItem(TOKEN_STORAGE_KEY);
  getElement("sign-in").hidden = Boolean(token);
  getElement("sign-out").hidden = !token;
  getElement("dashboard").hidden = true;
  clearVerdict();
  clearTimeout(pollTimer);
  if (token) void pollOverview(token);
  else getElement("token").focus();
}

/** @param {string} token */
async function pollOverview(token) {
  const isCurrent = () => sessionStorage.getItem(TOKEN_STORAGE_KEY) === token;
  try {
    // A hidden tab sends nothing, so that the cluster stops collecting.
    if (!document.hidden) {
      const response = await fetch("../v1/overview", { headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
      const body = await response.json();
      if (!isCurrent()) return;
      if (response.status === 401 || response.status === 403) {
        setToken(null);
        showError("That is not the admin token.");
        return;
      }
      if (!response.ok) throw new Error(body.detail);
      renderOverview(body);
      showError("");
      getElement("dashboard").hidden = false;
    }
  } catch (error) {
    if (!isCurrent()) return;
    clearVerdict();
    showError(`This node does not answer, so the figures are out of date. Any other node serves this page too. (${error})`);
  }
  if (document.hidden) clearVerdict();
  clearTimeout(pollTimer);
  if (isCurrent()) pollTimer = setTimeout(pollOverview, POLL_INTERVAL_MS, token);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  // A token that was copied from a chat or a document often has quotes around it.
  const token = input.value.trim().replace(/^\p{Quotation_Mark}\s*(.*?)\s*\p{Quotation_Mark}$/u, "$1");
  input.value = "";
  const isValid = TOKEN_PATTERN.test(token);
  showError(isValid ? "" : "That is not a token: a token has at most 4,096 ASCII letters, digits and punctuation. Copy it from admin.token again.");
  setToken(isValid ? token : null);
});
getElement("sign-out").addEventListener("click", () => {
  setToken(null);
  showError("");
});
document.addEventListener("visibilitychange", () => document.hidden && clearVerdict());
setToken(sessionStorage.getItem(TOKEN_STORAGE_KEY));
