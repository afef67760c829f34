// Package outagetest holds the tests of real processes in which a group loses its quorum or its disks fill.
package outagetest
