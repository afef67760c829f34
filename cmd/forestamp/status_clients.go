package main

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const maxPrintedClients = 10

func addLoad(sum, load *adminv1.ClientLoad) {
	sum.WritesPerS += load.WritesPerS
	sum.ReadsPerS += load.ReadsPerS
	sum.RefusalsPerS += load.RefusalsPerS
}

// formatLoad returns three cells with the sums of loads.
func formatLoad(loads ...*adminv1.ClientLoad) string {
	sum := new(adminv1.ClientLoad)
	for _, load := range loads {
		addLoad(sum, load)
	}
	return formatRate(sum.WritesPerS) + "\t" + formatRate(sum.ReadsPerS) + "\t" + formatRate(sum.RefusalsPerS)
}

// writeClients writes a table of the clients that have made the most calls to members.
func writeClients(text *bytes.Buffer, members []*adminv1.Member) {
	var sums []*adminv1.ClientLoad
	for _, member := range members {
		for _, load := range member.Status.GetClients() {
			index := slices.IndexFunc(sums, func(sum *adminv1.ClientLoad) bool { return sum.Name == load.Name })
			if index < 0 {
				index, sums = len(sums), append(sums, &adminv1.ClientLoad{Name: load.Name})
			}
			addLoad(sums[index], load)
		}
	}
	if len(sums) == 0 {
		return
	}
	getCallRate := func(load *adminv1.ClientLoad) float64 { return load.WritesPerS + load.ReadsPerS + load.RefusalsPerS }
	slices.SortStableFunc(sums, func(a, b *adminv1.ClientLoad) int { return cmp.Compare(getCallRate(b), getCallRate(a)) })
	text.WriteString("CLIENT\tWRITES/S\tREADS/S\tREFUSALS/S\n")
	for _, sum := range sums[:min(len(sums), maxPrintedClients)] {
		fmt.Fprintf(text, "%s\t%s\n", sum.Name, formatLoad(sum))
	}
	text.WriteString("\n")
}
