// Package plantedclustertest is plantedbugtest for the seeds that change the cluster: its state, shards, groups and processes.
package plantedclustertest
