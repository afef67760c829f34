// A client of the JSON API that applies a write at most once, however often it retries.
import { setTimeout as sleep } from "node:timers/promises";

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
  /** Set it to CommitError.requestId to resolve an unknown outcome. */
  requestId?: string;
  conditions?: Condition[];
  operations: Operation[];
}

/** Fields that have a zero value are absent. */
export interface CommitResponse {
  requestId: string;
  committed: boolean;
  failure?: { reason: string; index: number };
  versions?: { key: string; before?: string; after?: string }[];
  results?: { found?: boolean; value?: string; integer?: string; rows?: { key: string; value?: string }[]; more?: boolean }[];
}

interface ErrorBody {
  code?: string;
  outcome?: string;
  message?: string;
  retryAfterMs?: number;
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

const finalCodes = new Set(["INVALID", "ID_REUSED", "EXPIRED", "PERMISSION_DENIED"]);

/** Calls a node. A transport failure or a proxy's page becomes an error body without an outcome. */
async function callNode<T>(url: string, timeoutMs: number, body?: object): Promise<{ value: T } | { error: ErrorBody }> {
  try {
    const response = await fetch(url, {
      method: body ? "POST" : "GET",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(timeoutMs),
    });
    const json = await response.json();
    return response.ok ? { value: json as T } : { error: json as ErrorBody };
  } catch (error) {
    return { error: { message: `${url}: ${error}` } };
  }
}

/** Commits a transaction. Each retry keeps the request ID and goes to the next of baseUrls. */
export async function commitTransaction(
  baseUrls: string[],
  transaction: Transaction,
  { maxAttempts = 5, timeoutMs = 2000 } = {},
): Promise<CommitResponse> {
  let requestId = transaction.requestId;
  let isOutcomeUnknown = requestId !== undefined;

  async function runAttempt(baseUrl: string) {
    // The ID must exist before the first send, whose reply may be lost. The
    // node's ID carries the cluster time, so the local clock does not matter.
    if (requestId === undefined) {
      const node = await callNode<{ requestId: string }>(`${baseUrl}/v1/node`, timeoutMs);
      if ("error" in node) return node;
      requestId = node.value.requestId;
    }
    const reply = await callNode<CommitResponse>(`${baseUrl}/v1/commit`, timeoutMs, { ...transaction, requestId, timeoutMs });
    // A later refusal says nothing about an earlier call, so "unknown" is permanent.
    isOutcomeUnknown ||= "error" in reply && reply.error.outcome !== "NOT_COMMITTED";
    return reply;
  }

  for (let attemptCount = 1; ; attemptCount++) {
    const reply = await runAttempt(baseUrls[(attemptCount - 1) % baseUrls.length]);
    if ("value" in reply) return reply.value;
    const { code = "", message = "no error message", retryAfterMs = 0 } = reply.error;
    if (attemptCount >= maxAttempts || finalCodes.has(code)) {
      throw new CommitError(message, isOutcomeUnknown, requestId);
    }
    await sleep(retryAfterMs + 10 + Math.random() * 190);
  }
}
