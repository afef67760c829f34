// Package importer writes a stream of records to a cluster through the public client. It is
// the loader of import, restore and the benchmark.
//
// Unless the import is verbatim, a field that its exporter seems to have altered is an error:
//
//   - CSV: A formatted whole number (1,000, 100.0, 1.2E+15, $5); an empty or missing value (NULL, \N, NA, #REF!); surrounding spaces;
//     control characters; a row of dashes; hexadecimal for base64.
//   - CSV with tabs or |: Quotes that the field does not need, if the header has none; between tabs, an escape such as \n.
//   - JSON: A wrapped number, string or byte sequence, such as {"N": "100"} or {"$numberLong": "100"}; hexadecimal for base64.
//
// A transaction of an ended load, such as one that waits in a paused node, cannot overwrite the records of a later load on any host. Each
// load first changes a hidden row in each group that it writes, and its transactions require that row's version. Loads may run at the same
// time; when one starts, the others repeat their transactions in flight. import locks its checkpoint, so a second one with the same file
// fails.
//
// Each transaction of an import also sets a hidden receipt, so that a resumed import writes no record twice; see Receipts.
package importer
