// Package seedtest runs a fixed range of the simulator's seeds.
package seedtest
