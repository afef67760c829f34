// Needs the HTTP address of a running node in FORESTAMP_URL. "go test ./examples/typescript" starts one.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import dns from "node:dns";
import { once } from "node:events";
import { createServer, type IncomingMessage, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { CommitError, commitTransaction, type Transaction } from "./forestamp.js";
import { ServerNode } from "./nodes.js";

const nodeUrl = process.env.FORESTAMP_URL ?? assert.fail("FORESTAMP_URL is not set");

async function startServer(context: TestContext, handleRequest: RequestListener): Promise<string> {
  const server = createServer(handleRequest).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

async function forwardRequest(request: IncomingMessage): Promise<{ status: number; body: string }> {
  const body = request.method === "POST" ? await text(request) : undefined;
  const reply = await fetch(nodeUrl + request.url, { method: request.method, headers: { "Content-Type": "application/json" }, body });
  return { status: reply.status, body: await reply.text() };
}

/** Starts a proxy of the node that injects one of faults into each commit, in order. */
function startProxy(context: TestContext, faults: ("drop reply" | "refuse" | "expire")[]): Promise<string> {
  return startServer(context, async (request, response) => {
    const fault = request.method === "POST" && faults.shift();
    if (fault === "refuse") {
      response.writeHead(429).end(JSON.stringify({ code: "OVERLOADED", outcome: "NOT_COMMITTED", retryAfterMs: 5 }));
      return;
    }
    if (fault === "expire") {
      response.writeHead(410).end(JSON.stringify({ code: "EXPIRED", outcome: "UNKNOWN", notAttempted: true }));
      return;
    }
    const reply = await forwardRequest(request);
    if (fault === "drop reply") response.destroy();
    else response.writeHead(reply.status).end(reply.body);
  });
}

/** Starts two proxies of the node. The one that gets the first commit has fault from then on. */
async function startPair(context: TestContext, fault: "pause" | "unavailable"): Promise<string[]> {
  let faultyIndex: number | undefined;
  const startNode = (index: number) =>
    startServer(context, async (request, response) => {
      if (request.method === "POST") faultyIndex ??= index;
      if (faultyIndex === index && fault === "unavailable") {
        response.writeHead(503).end(JSON.stringify({ code: "UNAVAILABLE", outcome: "NOT_COMMITTED", retryAfterMs: 1e6 }));
        return;
      }
      const reply = await forwardRequest(request);
      if (faultyIndex !== index) response.writeHead(reply.status).end(reply.body);
    });
  return [await startNode(0), await startNode(1)];
}

const newIncrement = (key: string) => ({ operations: [{ add: { key, delta: 1 } }] });

async function readValue(key: string) {
  return (await commitTransaction([nodeUrl], { operations: [{ get: { key } }] })).results![0].value;
}

test("a lookup may take longer than the timeouts", async (context) => {
  const { lookup } = dns;
  context.mock.method(dns, "lookup", (_: string, options: dns.LookupAllOptions, callback: () => void) => setTimeout(() => lookup("127.0.0.1", options, callback), 2500));
  const url = (await startProxy(context, [])).replace("127.0.0.1", "node.localhost");
  assert.ok((await commitTransaction([url], newIncrement(randomUUID()), { maxAttempts: 10 })).committed);
});

test("a retry goes to the other node while both report lagging", async (context) => {
  const startNode = (isDrained: boolean) =>
    startServer(context, async (request, response) => {
      if (isDrained && request.method === "POST") {
        response.writeHead(503).end(JSON.stringify({ code: "UNAVAILABLE", outcome: "NOT_COMMITTED" }));
        return;
      }
      const reply = await forwardRequest(request);
      response.writeHead(reply.status).end(request.method === "POST" ? reply.body : JSON.stringify({ ...JSON.parse(reply.body), lagging: true }));
    });
  const [drainedUrl, laggingUrl] = [await startNode(true), await startNode(false)];
  for (const baseUrls of [[drainedUrl, laggingUrl], [laggingUrl, drainedUrl]]) {
    assert.ok((await commitTransaction(baseUrls, newIncrement(randomUUID()))).committed);
  }
});

test("a write whose replies are lost applies once", async (context) => {
  const key = randomUUID();
  const proxyUrl = await startProxy(context, ["drop reply", "refuse", "drop reply"]);
  const response = await commitTransaction([proxyUrl], newIncrement(key));
  assert.equal(response.results![0].integer, "1");
  assert.equal(await readValue(key), "1");
});

test("a refusal after a lost reply leaves the outcome unknown, and the ID resolves it", async (context) => {
  const key = randomUUID();
  const proxyUrl = await startProxy(context, ["drop reply", "refuse"]);
  const error = await commitTransaction([proxyUrl], newIncrement(key), { maxAttempts: 2 }).catch((error) => error);
  assert.ok(error instanceof CommitError && error.isOutcomeUnknown);
  const response = await commitTransaction([nodeUrl], { ...newIncrement(key), requestId: error.requestId });
  assert.ok(response.committed);
  assert.equal(await readValue(key), "1");
});

test("a transaction that its caller changes during the call is sent as it was", async () => {
  const key = randomUUID();
  const transaction = newIncrement(key);
  const response = commitTransaction([nodeUrl], transaction, { timeoutMs: 30_000 });
  transaction.operations[0].add.delta = 100;
  assert.equal((await response).results![0].integer, "1");
});

test("only refusals mean not committed", async (context) => {
  const key = randomUUID();
  const proxyUrl = await startProxy(context, ["refuse", "refuse"]);
  await assert.rejects(commitTransaction([proxyUrl], newIncrement(key), { maxAttempts: 2 }), { isOutcomeUnknown: false });
  assert.equal(await readValue(key), undefined);
});

test("a false condition is a response", async () => {
  const key = randomUUID();
  const response = await commitTransaction([nodeUrl], { conditions: [{ key, atLeast: 1 }], ...newIncrement(key) });
  assert.deepEqual([response.committed, response.failure], [false, { reason: "CONDITION_FALSE", index: 0 }]);
});

for (const fault of ["pause", "unavailable"] as const) {
  test(`a write moves to another node within its first attempt, and applies once: ${fault}`, async (context) => {
    const key = randomUUID();
    const response = await commitTransaction(await startPair(context, fault), newIncrement(key), { maxAttempts: 1, timeoutMs: 30_000 });
    assert.equal(response.results![0].integer, "1");
    assert.equal(await readValue(key), "1");
  });
}

test("the time of an unavailable node does not replace a confirmed one", async (context) => {
  const replies = [{ clusterTimeUs: "1500000000000000" }, { clusterTimeUs: "1500864000000000", lagging: true, unavailable: true }];
  const node = new ServerNode(await startServer(context, (_, response) => response.end(JSON.stringify(replies[0]))));
  while (!node.isReady) await node.pollNode();
  const expectedOffsetMs = node.clockOffsetMs;
  replies.shift();
  while (node.isReady || node.isStalled) await node.pollNode();
  assert.equal(node.clockOffsetMs, expectedOffsetMs);
});

test("a write with an empty requestId applies once", async (context) => {
  const key = randomUUID();
  await commitTransaction([await startProxy(context, ["drop reply"])], { ...newIncrement(key), requestId: "" });
  assert.equal(await readValue(key), "1");
});

for (const errorHours of [-1, 48]) {
  test(`an ID from a cluster time that is wrong by ${errorHours} hours is replaced`, async (context) => {
    let errorUs = errorHours * 3600e6;
    const proxyUrl = await startServer(context, async (request, response) => {
      if (request.method === "POST") errorUs = 0;
      const reply = await forwardRequest(request);
      const body = JSON.parse(reply.body);
      if (body.clusterTimeUs) body.clusterTimeUs = String(Number(body.clusterTimeUs) + errorUs);
      response.writeHead(reply.status).end(JSON.stringify(body));
    });
    const response = await commitTransaction([proxyUrl], newIncrement(randomUUID()), { timeoutMs: 30_000 });
    assert.equal(response.results![0].integer, "1");
  });
}

test("an ID that expires after a lost reply is not replaced", async (context) => {
  const proxyUrl = await startProxy(context, ["drop reply", "expire"]);
  await assert.rejects(commitTransaction([proxyUrl], newIncrement(randomUUID())), { isOutcomeUnknown: true });
});

test("a transaction with an absent or inexact operand has no effect", async () => {
  const key = randomUUID();
  const invalidOperations = [
    ...[NaN, Infinity, null, undefined, 1.5, 2 ** 60].map((delta) => ({ add: { key, delta } })),
    ...[NaN, null, undefined].map((value) => ({ put: { key: randomUUID(), value } })),
    { add: { key } },
  ];
  const invalidTransactions = [
    ...invalidOperations.map((operation) => ({ operations: [...newIncrement(key).operations, operation] })),
    ...[NaN, null, undefined, 2 ** 60].map((atMost) => ({ ...newIncrement(key), conditions: [{ key, atMost }] })),
  ];
  for (const transaction of invalidTransactions) {
    await assert.rejects(commitTransaction([nodeUrl], transaction as Transaction), { isOutcomeUnknown: false }, JSON.stringify(transaction));
  }
  assert.equal(await readValue(key), undefined);
});

/** Starts a node that commits every call, and whose cluster the test can change. */
async function startScriptedNode(context: TestContext, clusterId: string) {
  const node = { clusterId, commitCount: 0, url: "" };
  node.url = await startServer(context, (request, response) => {
    if (request.method === "POST") node.commitCount++;
    response.end(JSON.stringify({ committed: true, node: { clusterId: node.clusterId }, clusterTimeUs: `${Date.now() * 1000}` }));
  });
  return node;
}

test("the cluster changes only once all URLs lead to the new one", async (context) => {
  const [own, moved] = [await startScriptedNode(context, "earlier"), await startScriptedNode(context, "earlier")];
  const commitIncrement = () => commitTransaction([own.url, moved.url], newIncrement("key"));
  while (own.commitCount === 0) await commitIncrement();
  moved.clusterId = "later";
  for (let index = 0; index < 20; index++) await Promise.all([commitIncrement(), sleep(60)]); // A poll notices the change.
  const expectedCount = moved.commitCount;
  for (let index = 0; index < 50; index++) await commitIncrement();
  assert.equal(moved.commitCount, expectedCount);
  own.clusterId = "later";
  while (moved.commitCount === expectedCount) await commitIncrement();
});

test("nodes that name two clusters before the first call are both refused", async (context) => {
  const first = new ServerNode((await startScriptedNode(context, "first")).url);
  const second = new ServerNode((await startScriptedNode(context, "second")).url, first.cluster);
  await Promise.all([first.pollNode(), second.pollNode()]);
  for (const node of [first, second]) assert.match(node.cluster.findConflict(node.baseUrl) ?? "", /last led to cluster second/);
});

test("a commit over a connection to another cluster than that of the polls has no effect", async (context) => {
  const url = await startServer(context, async (request, response) => {
    if (request.method === "GET") {
      response.end(JSON.stringify({ node: { clusterId: "other" }, clusterTimeUs: `${Date.now() * 1000}` }));
      return;
    }
    const headers = { "Content-Type": "application/json", "Forestamp-Cluster-Id": request.headers["forestamp-cluster-id"]?.toString() ?? "" };
    const reply = await fetch(nodeUrl + request.url, { method: "POST", headers, body: await text(request) });
    response.writeHead(reply.status).end(await reply.text());
  });
  const key = randomUUID();
  await assert.rejects(commitTransaction([url], newIncrement(key), { timeoutMs: 30_000 }), /not in cluster/);
  assert.equal(await readValue(key), undefined);
});
