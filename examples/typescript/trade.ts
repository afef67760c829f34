// Commits a trade. Start "forestamp dev", then run "npm ci && npm start -- [URL...]".
import { commitTransaction } from "./forestamp.js";

const baseUrls = process.argv.length > 2 ? process.argv.slice(2) : ["http://127.0.0.1:7600"];
const item = `item/${Date.now()}`;

await commitTransaction(baseUrls, {
  operations: [{ add: { key: "{carol}/balance", delta: 100 } }, { put: { key: `{dave}/${item}`, value: "sword" } }],
});
const response = await commitTransaction(baseUrls, {
  conditions: [{ key: "{carol}/balance", atLeast: 30 }],
  operations: [
    { add: { key: "{carol}/balance", delta: -30 } },
    { add: { key: "{dave}/balance", delta: 30 } },
    { move: { key: `{dave}/${item}`, target: `{carol}/${item}` } },
  ],
});
if (response.committed) {
  const [carol, dave] = response.results!.map((result) => result.integer ?? "0");
  console.log(`committed: carol has ${carol}, dave has ${dave}`);
  console.log(`position ${response.position} at ${new Date(Number(response.commitTimeUs) / 1000).toISOString()}`);
} else {
  console.log("rejected:", response.failure);
}
