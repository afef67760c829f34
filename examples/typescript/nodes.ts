// Polls the nodes of a region while calls are open, to find those that are paused, slow or not ready.

export interface ErrorBody {
  code?: string;
  outcome?: string;
  message?: string;
  retryAfterMs?: number;
  notAttempted?: boolean;
}

export type Reply<T> = { value: T } | { error: ErrorBody };

const pollIntervalMs = 10;
/** A node is stalled while a poll takes this much longer than those of the fastest node. */
const maxExtraDelayMs = 25;
const pollTimeoutMs = 2000;
/** The first call waits this long for all nodes to name their cluster. */
const startTimeoutMs = 250;
/** A request stays open this long after its timeout. An abort discards its connection, so after a slow lookup none would ever be reused. */
const abortDelayMs = 10_000;

/** Calls a node, which refuses a commit unless it is in clusterId. A transport failure or a proxy's page becomes an error body without an outcome. */
export function callNode<T>(url: string, timeoutMs: number, body?: object, clusterId = ""): Promise<Reply<T>> {
  return new Promise((resolve) => {
    const timer = setTimeout(() => resolve({ error: { message: `${url}: no reply within ${timeoutMs} ms` } }), timeoutMs);
    void sendRequest<T>(url, timeoutMs + abortDelayMs, body, clusterId).then(resolve).finally(() => clearTimeout(timer));
  });
}

async function sendRequest<T>(url: string, timeoutMs: number, body: object | undefined, clusterId: string): Promise<Reply<T>> {
  try {
    const response = await fetch(url, {
      method: body ? "POST" : "GET",
      headers: { "Content-Type": "application/json", "Forestamp-Cluster-Id": clusterId },
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(timeoutMs),
    });
    const json = await response.json();
    return response.ok ? { value: json as T } : { error: json as ErrorBody };
  } catch (error) {
    return { error: { message: `${url}: ${error}` } };
  }
}

/** The cluster changes only once no URL has last led to it. If the URLs disagree before the first call, none is selected. */
class ClusterSelection {
  hasRoutedCall = false;
  selectedId?: string;
  readonly #reportedIds = new Map<string, string>();

  recordId(baseUrl: string, clusterId?: string): void {
    if (!clusterId) return; // The node has joined no cluster.
    this.#reportedIds.set(baseUrl, clusterId);
    if (new Set(this.#reportedIds.values()).size === 1) this.selectedId = clusterId;
    else if (!this.hasRoutedCall) this.selectedId = undefined;
  }

  /** Returns a message if baseUrl has last led to a cluster that is not selected. */
  findConflict(baseUrl: string): string | undefined {
    if ((this.#reportedIds.get(baseUrl) ?? this.selectedId) === this.selectedId) return undefined;
    return `the nodes are not in one cluster${[...this.#reportedIds].map(([url, id]) => `; ${url} last led to cluster ${id}`).join("")}`;
  }
}

export class ServerNode {
  /** Its latest poll was answered from the selected cluster, and did not say that it is lagging. */
  isReady = false;
  isStalled = false;
  meanDelayMs = Infinity;
  /** The cluster time minus performance.now(), once a poll has been answered. */
  clockOffsetMs?: number;
  pollError = "";
  pollSentAt?: number;
  #poll = Promise.resolve();
  #isOffsetConfirmed = false;

  constructor(
    readonly baseUrl: string,
    readonly cluster = new ClusterSelection(),
  ) {}

  /** Waits for the open poll, or for a new one. */
  pollNode(): Promise<void> {
    if (this.pollSentAt === undefined) this.#poll = this.#sendPoll();
    return this.#poll;
  }

  async #sendPoll(): Promise<void> {
    const sentAt = (this.pollSentAt = performance.now());
    const reply = await callNode<{ node?: { clusterId?: string }; clusterTimeUs: string; lagging?: boolean; unavailable?: boolean }>(`${this.baseUrl}/v1/node`, pollTimeoutMs);
    const delayMs = performance.now() - sentAt;
    this.pollSentAt = undefined;
    if ("value" in reply) this.cluster.recordId(this.baseUrl, reply.value.node?.clusterId);
    this.isStalled = "error" in reply || this.cluster.findConflict(this.baseUrl) !== undefined;
    this.isReady = "value" in reply && !reply.value.lagging && !this.isStalled;
    if ("error" in reply) {
      this.pollError = reply.error.message ?? "no error message";
    } else {
      // The time of an unavailable node may include a step of its monotonic clock.
      if (!reply.value.unavailable || !this.#isOffsetConfirmed) {
        // The node read its clock at any time during the poll, which may include a pause of this process.
        const maxOffsetMs = Number(reply.value.clusterTimeUs) / 1000 - sentAt;
        this.clockOffsetMs = Math.min(Math.max(this.clockOffsetMs ?? -Infinity, maxOffsetMs - delayMs), maxOffsetMs);
        this.#isOffsetConfirmed = !reply.value.unavailable;
      }
      this.meanDelayMs = this.meanDelayMs === Infinity ? delayMs : this.meanDelayMs + (delayMs - this.meanDelayMs) / 8;
    }
  }
}

export class Region {
  readonly #nodes: ServerNode[];
  readonly #cluster = new ClusterSelection();
  readonly #watchers = new Set<() => void>();
  #timer?: NodeJS.Timeout;
  #tickAt = -Infinity;
  /** Each request adds a tenth of a token and each hedge takes one, so hedges cannot multiply an overload. */
  #hedgeTokens = 1000;

  constructor(baseUrls: string[]) {
    if (baseUrls.length === 0) throw new RangeError("baseUrls is empty");
    this.#nodes = baseUrls.map((baseUrl) => new ServerNode(baseUrl, this.#cluster));
  }

  /** After an idle period, waits until a node is known to be ready or all have been polled. */
  async refreshNodes(): Promise<void> {
    if (performance.now() - this.#tickAt < 1000 && this.#nodes.some((node) => node.isReady)) return;
    for (const node of this.#nodes) node.isReady = false; // Its URL may now lead to another cluster.
    await new Promise<unknown>((resolve) => {
      const handleReady = () => (this.#cluster.hasRoutedCall ? resolve(undefined) : setTimeout(resolve, startTimeoutMs).unref());
      Promise.all(this.#nodes.map((node) => node.pollNode().then(() => node.isReady && handleReady()))).then(resolve);
    });
  }

  /** Returns the best node for an attempt. Equal ones take turns. */
  selectNode(): ServerNode {
    this.#nodes.push(this.#nodes.shift()!);
    return this.rankNodes()[0];
  }

  /** Returns the nodes, best first. */
  rankNodes(): ServerNode[] {
    const maxDelayMs = 2 * this.#getUsualDelayMs();
    const getCost = (node: ServerNode) => (node.isStalled ? 3 : !node.isReady ? 2 : node.meanDelayMs > maxDelayMs ? 1 : 0);
    return [...this.#nodes].sort((a, b) => getCost(a) - getCost(b));
  }

  /** Polls the nodes and then calls watcher, periodically until the returned function is called. */
  watchNodes(watcher: () => void): () => void {
    this.#hedgeTokens = Math.min(this.#hedgeTokens + 0.1, 1000);
    this.#watchers.add(watcher);
    this.#timer ??= setInterval(() => this.#runTick(), pollIntervalMs).unref();
    return () => this.#watchers.delete(watcher);
  }

  takeHedgeToken(): boolean {
    return this.#hedgeTokens >= 1 && this.#hedgeTokens-- > 0;
  }

  #getUsualDelayMs(): number {
    return Math.min(...this.#nodes.map((node) => node.meanDelayMs));
  }

  #runTick(): void {
    for (const node of this.#nodes) {
      // Delays count as of the previous tick, so that a busy event loop does not count against a node.
      node.isStalled ||= this.#tickAt - (node.pollSentAt ?? Infinity) > this.#getUsualDelayMs() + maxExtraDelayMs;
      void node.pollNode();
    }
    this.#tickAt = performance.now();
    for (const watcher of this.#watchers) watcher();
    if (this.#watchers.size === 0) {
      clearInterval(this.#timer);
      this.#timer = undefined;
    }
  }
}
