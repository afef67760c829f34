// Package frame encodes the checksummed frames and the compressed blocks of files and of snapshot streams.
//
// The snapshot stream and all files, except Pebble's and the row files, consist of frames. Integers are little-endian.
//
//   - 3 bytes: magic, f5 46 53.
//   - 1 byte: frame version, 1.
//   - 4 bytes: CRC-32C of the next two fields, starting from the salt (0 outside the vote log and *.crc).
//   - 4 bytes: length of the body.
//   - length: body.
package frame
