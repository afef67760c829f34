// Package distributed drives an existing cluster from one or more load machines.
//
// Each machine runs one generator. Generator 0 is also the collector: the others
// join it, take their plan and clock from it, and deliver their summary, ledger
// and history to it. The messages are gob-encoded data over HTTP; every call is
// idempotent and retried, so a generator survives a partition from the collector.
//
//   - Clocks need not agree. Each generator bounds its offset from generator 0 throughout the run, to about half their round trip, and the
//     checker widens its calls by that bound. A read after a commit is also compared with that commit directly.
//   - A lost generator does not block the report. One that is silent for 30 s after the load is left out, and checks that include its
//     region fail. Without its trades the history check covers only necessary conditions, and balances are checked only in sum. Run
//     generator 0 in a region that survives.
package distributed
