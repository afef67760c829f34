// Package api serves the public gRPC and HTTP interfaces over a Backend.
//
// # Size of a response
//
// The bounds on a response apply before the transaction has any effect, to an upper bound of its protobuf encoding: 512 bytes, 18 per
// operation, 28 plus the key each time that a condition or operation names one, 4 plus the value per get, and 22 plus the key and value per
// row; appendPosition adds 60 plus the key. JSON is longer: up to six bytes for a control character.
//
// # Memory for clients
//
// When the memory for clients is used up, a request waits, and flow control holds back its sender. The wait counts toward timeoutMs. Large
// messages and results have separate parts, so they never take the memory of small transactions. Messages up to 256 KiB, calls up to 8 KiB
// (about 40 operations) and results below 64 KiB have parts that larger ones cannot occupy. One gRPC or HTTP/2 connection takes at most 3/4 of the
// part for calls and half of those for results, so a paused client leaves room for others. Reads take at most 3/4 of the part
// for calls, and those of one connection half. Together with large calls they leave small writes an eighth, also within a connection.
// Large writes likewise leave large reads an eighth of their part.
//
//   - Reads fill their part, on a stream that has had a write within 5 s: They are OVERLOADED at once, since later writes would wait behind them.
//   - The waiting requests exhaust their own part (some 140 large ones with the default budget): Further calls are OVERLOADED.
//   - A large message (over 128 KiB; 16 KiB in HTTP) waits: Its timeoutMs is still unread, so its calls are OVERLOADED after 1 s. Later
//     messages of its stream wait behind it, so use a second stream for large calls.
//   - A large message takes over 250 ms to arrive: It moves to a part for slow uploads, of 11 MiB. If that is full while others wait, it is
//     OVERLOADED; a stream then ends with gRPC's own UNAVAILABLE, which states no outcome for its unanswered calls.
//   - Incomplete stream messages of 8 to 128 KiB fill a further 5.5 MiB: The calls of another such message start as they arrive, and those
//     up to 8 KiB need no memory for that. The calls of a compressed one are OVERLOADED.
//   - Incomplete gRPC calls of 8 to 128 KiB fill a further 27.5 MiB: A new one displaces a call of a connection that uses over twice as
//     much, or that uses more and has been sending one for 250 ms. The displaced call, or else the new one, is OVERLOADED.
//   - The messages of up to 128 KiB of a gRPC connection make no progress for 5 s: The server closes the connection, unless it is receiving
//     a large message on it.
//   - Calls that wait for a failed group hold memory that others wait for: They end before their timeouts, largest first: a write with
//     NO_RESULT, a read with UNAVAILABLE.
//   - Calls or results wait while several clients have received nothing of a reply for 500 ms, plus their round trip on a long link: The
//     server closes those connections, even if they carry other small calls, except the one with the oldest reply and those on which a long
//     reply progresses.
//   - A result does not fit: It is fetched again when there is room. If timeoutMs ends first, a read is OVERLOADED and a write NO_RESULT.
package api
