// It runs in the status page, and replaces the page with the failures or with PASS.
"use strict";

function createCluster(stoppedCount) {
  const regions = ["us-east", "us-west", "eu", "sa", "ap"];
  const status = { version: "v1", decision_lag_ms: 90, execution_lag_ms: 0, links: [], latency: { results_per_s: 0.3, failures_per_s: 0, p50_ms: 150, p99_ms: 160, p9999_ms: 170 } };
  const members = regions.map((region, index) => ({
    name: `${region}-0`, region, group: 0, http_address: `127.0.0.1:${7600 + index}`,
    ...(index < regions.length - stoppedCount ? { state: "healthy", status } : { state: "unreachable" }),
  }));
  const problems = members.filter((member) => !member.status).map((member) => `node ${member.name} is <b>unreachable</b>`);
  return {
    cluster_id: "id", reporter: "us-east-0", regions, group_count: 1, shard_count: 4000, members, problems, summary: "summary",
    findings: problems.map((text) => ({ kind: "KIND_FAULT", text })), availability: stoppedCount < 3 ? "AVAILABILITY_FULL" : "AVAILABILITY_NONE",
  };
}

addEventListener("load", () => {
  const failures = [];
  const checkEqual = (description, expected, actual) => expected === actual || failures.push(`${description} is ${actual}, expected ${expected}`);
  const listTexts = (selector) => [...document.querySelectorAll(selector)].map((element) => element.textContent).join();
  const phoneWidth = 360;
  Object.assign(document.body.style, { width: `${phoneWidth}px`, margin: 0, boxSizing: "border-box" });

  renderCluster(createCluster(1), new Date());
  checkEqual("the banner with one stopped node", "banner warning", document.querySelector(".banner").className);
  checkEqual("the column of rates", "0.3,0.3,0.3,0.3,unknown", listTexts("#latency td:nth-child(2)"));
  checkEqual("the visibility of the stopped node", true, document.querySelector(".member.bad").getBoundingClientRect().right <= phoneWidth);

  getSelection().selectAllChildren(document.querySelector("#findings li"));
  renderCluster(createCluster(3), new Date());
  checkEqual("the banner with three stopped nodes", "banner bad", document.querySelector(".banner").className);
  checkEqual("the selection", "node ap-0 is <b>unreachable</b>", String(getSelection()));
  renderCluster(createCluster(2), new Date());
  checkEqual("the list of findings", createCluster(2).problems.join(), listTexts("#findings li"));

  const groups = [{ phase: "ACTIVE", shard_count: 4000 }, { phase: "REMOVED", shard_count: 0 }];
  renderCluster({ ...createCluster(0), group_count: 2, groups, topology: { change: { phase: "PAUSED" }, summary: "progress" } }, new Date());
  checkEqual("the progress of the change", "progress", listTexts("#topology p"));
  checkEqual("the groups", "Group 0, active, 4000 shards", [...document.querySelectorAll(".group")].map((group) => group.firstChild.data).join());

  const overloaded = createCluster(0);
  Object.assign(overloaded.members[0].status, { frozen: true, hot_partitions: [{ partition: "x".repeat(1000), queue_length: 240 }] });
  Object.assign(overloaded.members[0].status.latency, { failures_per_s: 7200, p99_ms: 60031 });
  renderCluster({ ...overloaded, summary: "until `<b>unfreeze</b>`" }, new Date());
  checkEqual("the banner of a frozen cluster", "banner warning", document.querySelector(".banner").className);
  checkEqual("the command in the banner", "<b>unfreeze</b>", listTexts(".banner code"));
  checkEqual("the first row of latencies", "us-east,0.3,7,200,150,no result,170", listTexts("#latency tr:nth-child(2) td"));
  checkEqual("the room for a node's name", true, document.querySelector("#hot-partitions td:nth-child(2)").offsetWidth > phoneWidth / 5);

  renderFailure(new DOMException("signal timed out", "TimeoutError"), createCluster(1), new Date());
  checkEqual("the cause of the failure", true, listTexts("#findings li").endsWith("no answer within 5 s"));
  checkEqual("the node in the banner", true, listTexts(".banner").includes("us-east-0"));
  checkEqual("the list of unreachable nodes", "us-east-0", listTexts(".member.bad a"));
  checkEqual("the list of healthy nodes", "", listTexts(".member.good a"));
  checkEqual("the first link", "http://127.0.0.1:7601/", document.querySelector("#source a").href);
  document.body.textContent = failures.join("\n") || "PASS";
});
