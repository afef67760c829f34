"use strict";

const refreshIntervalMs = 1000;
const requestTimeoutMs = 5000;
const noResultMs = 60000;
const stateClasses = { healthy: "good", unknown: "unknown", unreachable: "bad", quarantined: "bad", "disk-full": "bad", unavailable: "bad" };
const unknownCell = { text: "unknown", className: "unknown" };

// All values reach the document as text nodes, never as markup.
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// The server marks commands with backticks.
function formatMessage(text) {
  return text.split("`").map((part, index) => (index % 2 === 1 ? createElement("code", "", part) : part));
}

// patchChildren changes only what differs, so that the selection and the focus survive a refresh.
function patchChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    const isListItem = child.nodeName === "LI";
    if (isListItem && [...parent.childNodes].slice(index).some((item) => item.isEqualNode(child))) {
      while (!parent.childNodes[index].isEqualNode(child)) parent.childNodes[index].remove();
    } else if (!current || (isListItem && children.slice(index).some((item) => item.isEqualNode(current)))) {
      parent.insertBefore(child, current);
    } else if (current.nodeName !== child.nodeName || current.href !== child.href) {
      current.replaceWith(child);
    } else if (current.nodeType === Node.TEXT_NODE) {
      patchText(current, child.data);
    } else {
      current.className = child.className;
      patchChildren(current, [...child.childNodes]);
    }
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function patchText(node, text) {
  if (node.data === text) return;
  let prefixLength = 0;
  while (node.data[prefixLength] === text[prefixLength]) prefixLength++;
  node.replaceData(prefixLength, node.length, text.slice(prefixLength));
}

function renderSection(id, children) {
  patchChildren(document.getElementById(id), children);
}

// A cell is a string or {text, className}.
function renderTable(id, headers, rows) {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, cell.className ?? "", cell.text ?? cell)));
  renderSection(id, [createRow("th", headers), ...rows.map((row) => createRow("td", row))]);
}

function formatNumber(value) {
  return value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
}

function formatMilliseconds(value) {
  return value > 0 ? formatNumber(Math.max(value, 0.1)) : "–";
}

function formatLatency(milliseconds) {
  return milliseconds >= noResultMs ? { text: "no result", className: "bad" } : formatMilliseconds(milliseconds);
}

function createLink(member) {
  return Object.assign(createElement("a", "", member.name), { href: `${location.protocol}//${member.http_address}/` });
}

function listStatuses(cluster, region) {
  return cluster.members.filter((member) => member.region === region && member.status).map((member) => member.status);
}

function describeGroup(cluster, group) {
  const status = cluster.topology?.change && cluster.groups[group];
  return `Group ${group}` + (status ? `, ${status.phase.toLowerCase()}, ${status.shard_count} shards` : "");
}

function renderReplicas(cluster) {
  const groups = Array.from({ length: cluster.group_count }, () => createElement("div", "members"));
  for (const member of cluster.members) {
    const lagMs = member.status ? member.status.decision_lag_ms + member.status.execution_lag_ms : 0;
    const detail = member.region + (lagMs > 0 ? `, lag ${formatMilliseconds(lagMs)} ms` : "");
    groups[member.group].append(createElement("div", `member ${stateClasses[member.state] ?? "warning"}`,
      createLink(member), ` ${member.state}`, createElement("small", "", detail)));
  }
  renderSection("replicas", groups.flatMap((members, group) => (members.hasChildNodes() ? createElement("div", "group", describeGroup(cluster, group), members) : [])));
}

function renderTopology({ topology }) {
  const isUnfinished = ["RUNNING", "PAUSED", "CANCELING"].includes(topology?.change?.phase);
  renderSection("topology", isUnfinished ? [createElement("p", topology.change.wait_reason ? "warning" : "", topology.summary)] : []);
}

function renderLatency(cluster) {
  renderTable("latency", ["Region", "Results/s", "Failures/s", "p50", "p99", "p99.99"], cluster.regions.map((region) => {
    const statuses = listStatuses(cluster, region);
    if (statuses.length === 0) return [region, ...Array(5).fill(unknownCell)];
    const latencies = statuses.flatMap((status) => status.latency ?? []);
    const prefix = statuses.length < cluster.members.length / cluster.regions.length ? "≥ " : "";
    const rates = ["results_per_s", "failures_per_s"].map((field) => prefix + formatNumber(latencies.reduce((sum, latency) => sum + latency[field], 0)));
    const quantiles = ["p50_ms", "p99_ms", "p9999_ms"].map((field) => Math.max(...latencies.map((latency) => latency[field])));
    return [region, ...rates, ...quantiles.map(formatLatency)];
  }));
}

function renderLinks(cluster) {
  const regionOfNode = new Map(cluster.members.map((member) => [member.name, member.region]));
  renderTable("links", ["From", ...cluster.regions], cluster.regions.map((source) => {
    const statuses = listStatuses(cluster, source);
    return [source, ...cluster.regions.map((destination) => {
      if (statuses.length === 0) return unknownCell;
      const links = statuses.flatMap((status) => status.links).filter((link) => regionOfNode.get(link.peer) === destination);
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
  const placeholder = cluster.members.some((member) => member.status) ? "none" : "unknown";
  renderTable("hot-partitions", ["Partition", "Node", "Queue length"], rows.length > 0 ? rows : [[placeholder, "", ""]]);
}

function renderSettings(cluster) {
  const nodes = cluster.members.filter((member) => member.status)
    .map(({ name, status }) => ({ name, values: { version: status.version, ...status.configuration?.settings } }));
  const fields = new Set(nodes.flatMap((node) => Object.keys(node.values)));
  renderTable("settings", ["Name", "Value", "Nodes"], [...fields].flatMap((field) => {
    const classes = [...Map.groupBy(nodes, (node) => node.values[field] ?? "absent")].sort((first, second) => second[1].length - first[1].length);
    return classes.map(([value, members], index) =>
      [field, value, index === 0 ? String(members.length) : { text: members.map((node) => node.name).join(", "), className: "warning" }]);
  }));
}

function renderMembers(cluster) {
  for (const render of [renderTopology, renderReplicas, renderLatency, renderLinks, renderHotPartitions, renderSettings]) render(cluster);
}

function renderCluster(cluster, receivedAt) {
  const isCommitting = ["AVAILABILITY_FULL", "AVAILABILITY_AT_RISK"].includes(cluster.availability);
  const isFrozen = cluster.members.some((member) => member.status?.frozen);
  const className = !isCommitting ? "bad" : isFrozen || cluster.problems.length > 0 ? "warning" : "good";
  renderSection("verdict", [createElement("p", `banner ${className}`, ...formatMessage(cluster.summary))]);
  renderSection("source", [createElement("p", "note", `Cluster ${cluster.cluster_id || "not initialized"}: ${cluster.members.length} nodes, ` +
    `${cluster.shard_count} shards. Reported by ${cluster.reporter} at ${receivedAt.toLocaleTimeString()}.`)]);
  renderSection("findings", cluster.findings.map(({ kind, text }) => createElement("li", kind === "KIND_FAULT" ? "bad" : "warning", ...formatMessage(text))));
  renderMembers(cluster);
}

// renderFailure shows no figure of the last status, which may be undefined, since none is current.
function renderFailure(error, cluster, receivedAt) {
  const node = cluster ? `${cluster.reporter} (${location.host})` : location.host;
  renderSection("verdict", [createElement("p", "banner unknown", `Unknown whether commits continue: ${node}, which serves this page, does not answer.`)]);
  const cause = error.name === "TimeoutError" ? `no answer within ${requestTimeoutMs / 1000} s` : error.message;
  renderSection("findings", [createElement("li", "bad", `${node}: ${cause}`)]);
  if (!cluster) return;
  const links = cluster.regions
    .flatMap((region) => cluster.members.find((member) => member.region === region && member.status && member.name !== cluster.reporter) ?? [])
    .flatMap((member, index) => [index === 0 ? " Try another node: " : ", ", createLink(member)]);
  renderSection("source", [createElement("p", "", `Its last answer was at ${receivedAt.toLocaleTimeString()}.`, ...links)]);
  const members = cluster.members.map((member) => ({ ...member, status: undefined, state: member.name === cluster.reporter ? "unreachable" : "unknown" }));
  renderMembers({ ...cluster, members });
}

async function refreshPage(cluster, receivedAt) {
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(requestTimeoutMs) });
    if (!response.ok) throw new Error(`HTTP status ${response.status}: ${await response.text()}`);
    [cluster, receivedAt] = [await response.json(), new Date()];
    renderCluster(cluster, receivedAt);
  } catch (error) {
    renderFailure(error, cluster, receivedAt);
  } finally {
    setTimeout(refreshPage, refreshIntervalMs, cluster, receivedAt);
  }
}

refreshPage();
