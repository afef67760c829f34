"use strict";

const refreshIntervalMs = 1000;
const requestTimeoutMs = 5000;
const stateClasses = { healthy: "good", draining: "warning", rebuilding: "warning", lagging: "warning" };

// All values reach the document as text nodes, never as markup.
function createElement(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

// A cell is a string or {text, detail, className}.
function renderTable(id, headers, rows) {
  const table = document.getElementById(id);
  table.replaceChildren();
  table.insertRow().append(...headers.map((header) => createElement("th", header)));
  for (const row of rows) {
    table.insertRow().append(...row.map((cell) => {
      const element = createElement("td", cell.text ?? cell, cell.className);
      if (cell.detail) element.append(createElement("small", cell.detail));
      return element;
    }));
  }
}

function formatMilliseconds(value) {
  return value > 0 ? `${value.toFixed(value < 10 ? 1 : 0)} ms` : "–";
}

function listStatuses(cluster, region) {
  return cluster.members.filter((member) => member.region === region && member.status).map((member) => member.status);
}

function renderLatency(cluster) {
  renderTable("latency", ["Region", "Results/s", "p50", "p99", "p99.99"], cluster.regions.map((region) => {
    const latencies = listStatuses(cluster, region).flatMap((status) => status.latency ?? []);
    const rate = latencies.reduce((sum, latency) => sum + latency.results_per_s, 0);
    const quantiles = ["p50_ms", "p99_ms", "p9999_ms"].map((field) => Math.max(...latencies.map((latency) => latency[field])));
    return [region, Math.round(rate).toLocaleString("en"), ...quantiles.map(formatMilliseconds)];
  }));
}

function renderReplicas(cluster) {
  const rows = Array.from({ length: cluster.group_count }, (_, group) => [String(group)]);
  for (const { name, group, state, status } of cluster.members) {
    const lag = status ? `, lag ${formatMilliseconds(status.decision_lag_ms + status.execution_lag_ms)}` : "";
    rows[group].push({ text: name, detail: state + lag, className: stateClasses[state] ?? "bad" });
  }
  renderTable("replicas", ["Group", ...cluster.regions], rows);
}

function renderLinks(cluster) {
  const regionOfNode = new Map(cluster.members.map((member) => [member.name, member.region]));
  renderTable("links", ["From", ...cluster.regions], cluster.regions.map((source) => {
    const outgoing = listStatuses(cluster, source).flatMap((status) => status.links);
    return [source, ...cluster.regions.map((destination) => {
      const links = outgoing.filter((link) => regionOfNode.get(link.peer) === destination);
      const brokenCount = links.filter((link) => !link.responsive).length;
      if (brokenCount > 0) return { text: `${brokenCount} of ${links.length} broken`, className: "bad" };
      return formatMilliseconds(Math.max(...links.map((link) => link.round_trip_ms)));
    })];
  }));
}

function renderHotPartitions(cluster) {
  const partitions = cluster.members
    .flatMap((member) => (member.status?.hot_partitions ?? []).map((hot) => ({ ...hot, node: member.name })))
    .sort((first, second) => second.queue_length - first.queue_length)
    .filter((hot, index, all) => all.findIndex((other) => other.partition === hot.partition) === index);
  const rows = partitions.slice(0, 10).map((hot) => [hot.partition, hot.node, String(hot.queue_length)]);
  renderTable("hot-partitions", ["Partition", "Node", "Queue length"], rows.length > 0 ? rows : [["none", "", ""]]);
}

function renderVerdict(text, className, problems) {
  Object.assign(document.getElementById("verdict"), { textContent: text, className: `badge ${className}` });
  document.getElementById("problems").replaceChildren(...problems.map((problem) => createElement("li", problem)));
}

async function refreshPage() {
  const main = document.querySelector("main");
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(requestTimeoutMs) });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    const cluster = await response.json();
    const isHealthy = cluster.problems.length === 0;
    renderVerdict(isHealthy ? "healthy" : "degraded", isHealthy ? "good" : "bad", cluster.problems);
    document.getElementById("summary").textContent =
      `Cluster ${cluster.cluster_id || "not initialized"}: ${cluster.members.length} nodes, ` +
      `${cluster.shard_count} shards. Reported by ${cluster.reporter} at ${new Date().toLocaleTimeString()}.`;
    for (const render of [renderLatency, renderReplicas, renderLinks, renderHotPartitions]) render(cluster);
    main.className = "";
  } catch (error) {
    renderVerdict("disconnected", "bad", [`This node does not answer: ${error.message}`]);
    main.className = "stale";
  }
  setTimeout(refreshPage, refreshIntervalMs);
}

refreshPage();
