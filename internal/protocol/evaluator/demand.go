package evaluator

const (
	// All counts are halved when their sum reaches maxTaskCount.
	maxTaskCount = 1 << 14
	// minTaskCount keeps the first few tasks of a group from claiming a large share.
	minTaskCount = 256
)

// demand counts the recent tasks of each group, by which the groups divide the evaluator's memory.
type demand struct {
	taskCounts []int // By group.
	totalCount int
}

func (d *demand) countTask(group int) {
	d.taskCounts[group]++
	if d.totalCount++; d.totalCount == maxTaskCount {
		for index := range d.taskCounts {
			d.taskCounts[index] /= 2
		}
		d.totalCount /= 2
	}
}

// getShareCount returns wire.Reports.ShareCount.
func (d *demand) getShareCount(group int) int {
	return max(d.totalCount, minTaskCount) / max(d.taskCounts[group], 1)
}
