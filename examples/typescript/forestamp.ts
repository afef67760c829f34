// A client of the JSON API that applies a write at most once, however often it retries or hedges.
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { callNode, Region, type ErrorBody, type Reply, type ServerNode } from "./nodes.js";

/** JSON carries a 64-bit integer as a string; a request may also use a number. */
type Int64 = string | number;

export type Condition = { key: string } & (
  | { exists: boolean }
  | { value: string }
  | { version: Int64 }
  | { atLeast: Int64 }
  | { atMost: Int64 }
);

export type Operation =
  | { get: { key: string } }
  | { scan: { prefix: string; startAfter?: string; limit?: number } }
  | { put: { key: string; value: string } }
  | { delete: { key: string } }
  | { add: { key: string; delta: Int64 } }
  | { move: { key: string; target: string } };

export interface Transaction {
  /** Set it to CommitError.requestId to resolve an unknown outcome. If it is absent or "", the client creates one. */
  requestId?: string;
  conditions?: Condition[];
  operations: Operation[];
}

/** Fields that have a zero value are absent. */
export interface CommitResponse {
  requestId: string;
  committed: boolean;
  failure?: { reason: string; index: number; value?: string };
  versions?: { key: string; before?: string; after?: string }[];
  results?: { found?: boolean; value?: string; integer?: string; rows?: { key: string; value?: string }[]; more?: boolean }[];
  /** The index in the cluster's serial order, as text that sorts, and its time in microseconds since the Unix epoch. */
  position?: string;
  commitTimeUs?: string;
}

export class CommitError extends Error {
  constructor(
    message: string,
    /** If false, the transaction has no effect and never will. */
    readonly isOutcomeUnknown: boolean,
    readonly requestId?: string,
  ) {
    super(`${isOutcomeUnknown ? "outcome unknown" : "not committed"}: ${message}`);
  }
}

const finalCodes = new Set(["INVALID", "ID_REUSED", "EXPIRED", "PERMISSION_DENIED", "FROZEN", "TOO_STALE"]);
const maxRedirectCount = 2;
/** An ID is replaced if the estimate of the cluster time was this far ahead. */
const maxIdSkewMs = 10_000;
const regions = new Map<string, Region>();

/** Describes the first operand that JSON would omit or round. The node reads an absent delta as 0. */
function findInvalidOperand({ conditions, operations }: Transaction): string | undefined {
  const expectedInteger = "expected a safe integer or a decimal string";
  for (const [index, condition] of (conditions ?? []).entries()) {
    for (const [name, operand] of Object.entries(condition)) {
      if (typeof operand === "number" && !Number.isSafeInteger(operand)) return `conditions[${index}].${name} is ${operand}, ${expectedInteger}`;
    }
  }
  for (const [index, operation] of (operations ?? []).entries()) {
    if ("add" in operation && typeof operation.add.delta !== "string" && !Number.isSafeInteger(operation.add.delta)) {
      return `operations[${index}].add.delta is ${operation.add.delta}, ${expectedInteger}`;
    }
    if ("put" in operation && typeof operation.put.value !== "string") {
      return `operations[${index}].put.value is ${operation.put.value}, expected a string`;
    }
  }
  return undefined;
}

/** Returns a version 7 UUID. */
function createRequestId(clusterTimeMs: number): string {
  const time = Math.floor(clusterTimeMs).toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

/** Returns whether error, from node, refuses the time in requestId and states that the call had no effect. */
async function isIdRefusal(error: ErrorBody, requestId: string, node: ServerNode): Promise<boolean> {
  if (error.code !== "INVALID" || error.outcome !== "NOT_COMMITTED") return error.notAttempted === true;
  await node.pollNode(); // It may have been sent before the call.
  await node.pollNode();
  return parseInt(requestId.replace("-", "").slice(0, 12), 16) - (performance.now() + node.clockOffsetMs!) > maxIdSkewMs;
}

/**
 * Sends a call to the best node, to another while all that have it are stalled, and to
 * another if it is unavailable. Returns the first response, or else the last error.
 */
async function runAttempt(region: Region, sendCall: (node: ServerNode) => Promise<Reply<CommitResponse>>): Promise<Reply<CommitResponse>> {
  await region.refreshNodes();
  return new Promise((resolve) => {
    const triedNodes = new Set<ServerNode>();
    const openNodes = new Set<ServerNode>();
    let isFinished = false;
    const findOtherNode = () => region.rankNodes().find((node) => node.isReady && !node.isStalled && !triedNodes.has(node));
    const stopWatching = region.watchNodes(() => {
      const target = [...openNodes].every((node) => node.isStalled) && findOtherNode();
      if (target && region.takeHedgeToken()) void callTarget(target);
    });

    async function callTarget(node: ServerNode): Promise<void> {
      triedNodes.add(node);
      openNodes.add(node);
      const reply = await sendCall(node);
      openNodes.delete(node);
      if ("error" in reply) void node.pollNode(); // The retry then avoids a node that has stopped.
      if (isFinished || ("error" in reply && openNodes.size > 0)) return;
      const target = "error" in reply && reply.error.code === "UNAVAILABLE" && triedNodes.size <= maxRedirectCount && findOtherNode();
      if (target) return callTarget(target);
      isFinished = true;
      stopWatching();
      resolve(reply);
    }

    void callTarget(region.selectNode());
  });
}

/** Commits a transaction through one of baseUrls, the nodes of one region. Hedging needs two. */
export async function commitTransaction(
  baseUrls: string[],
  transaction: Transaction,
  { maxAttempts = 5, timeoutMs = 2000 } = {},
): Promise<CommitResponse> {
  const region = regions.get(baseUrls.join()) ?? new Region(baseUrls);
  regions.set(baseUrls.join(), region);
  transaction = structuredClone(transaction); // Each send encodes it later, when the caller may have reused it.
  let requestId = transaction.requestId || undefined;
  let isOutcomeUnknown = requestId !== undefined;
  const invalidOperand = findInvalidOperand(transaction);
  if (invalidOperand) throw new CommitError(invalidOperand, isOutcomeUnknown, requestId);

  async function sendCall(node: ServerNode): Promise<Reply<CommitResponse>> {
    if (node.clockOffsetMs === undefined) return { error: { message: node.pollError } };
    const conflict = node.cluster.findConflict(node.baseUrl);
    if (conflict) return { error: { code: "UNAVAILABLE", message: conflict } };
    node.cluster.hasRoutedCall = true;
    // The ID must exist before the first send, whose reply may be lost. It carries
    // the cluster time, so the local clock does not matter.
    requestId ??= createRequestId(performance.now() + node.clockOffsetMs);
    const reply = await callNode<CommitResponse>(`${node.baseUrl}/v1/commit`, timeoutMs, { ...transaction, requestId, timeoutMs }, node.cluster.selectedId);
    if ("error" in reply && !isOutcomeUnknown && (await isIdRefusal(reply.error, requestId, node))) {
      return { error: { code: "UNAVAILABLE", message: "the client's estimate of the cluster time was wrong" } };
    }
    // A later refusal says nothing about an earlier call, so "unknown" is permanent.
    isOutcomeUnknown ||= "error" in reply && reply.error.outcome !== "NOT_COMMITTED";
    return reply;
  }

  for (let attemptCount = 1; ; attemptCount++) {
    const reply = await runAttempt(region, sendCall);
    if ("value" in reply) return reply.value;
    const { code = "", message = "no error message", retryAfterMs = 0 } = reply.error;
    if (attemptCount >= maxAttempts || finalCodes.has(code)) {
      throw new CommitError(message, isOutcomeUnknown, requestId);
    }
    if (!isOutcomeUnknown) requestId = undefined; // No send had an effect, and its time may be wrong.
    await sleep(retryAfterMs + 10 + Math.random() * 190);
  }
}
