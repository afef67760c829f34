// Needs the HTTP address of a running node in FORESTAMP_URL. "go test ./examples/typescript" starts one.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { CommitError, commitTransaction } from "./forestamp.js";

const nodeUrl = process.env.FORESTAMP_URL ?? assert.fail("FORESTAMP_URL is not set");

/** Starts a proxy of the node that injects one of faults into each commit, in order. */
async function startProxy(context: TestContext, faults: ("drop reply" | "refuse")[]): Promise<string> {
  const proxy = createServer(async (request, response) => {
    const body = request.method === "POST" ? await text(request) : undefined;
    const fault = body && faults.shift();
    if (fault === "refuse") {
      response.writeHead(429).end(JSON.stringify({ code: "OVERLOADED", outcome: "NOT_COMMITTED", retryAfterMs: 5 }));
      return;
    }
    const reply = await fetch(nodeUrl + request.url, { method: request.method, headers: { "Content-Type": "application/json" }, body });
    const replyBody = await reply.text();
    if (fault === "drop reply") response.destroy();
    else response.writeHead(reply.status).end(replyBody);
  }).listen(0, "127.0.0.1");
  await once(proxy, "listening");
  context.after(() => proxy.close().closeAllConnections());
  return `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
}

const newIncrement = (key: string) => ({ operations: [{ add: { key, delta: 1 } }] });

async function readValue(key: string) {
  return (await commitTransaction([nodeUrl], { operations: [{ get: { key } }] })).results![0].value;
}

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
