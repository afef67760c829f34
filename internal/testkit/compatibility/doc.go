// Package compatibility tests that data written by earlier releases still opens.
package compatibility
