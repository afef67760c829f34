package rows

// Totals describes all files that are not retired.
type Totals struct {
	FileCount int64
	// These follow the page boundaries that replaced rows have crossed.
	LiveBytes, GarbageBytes int64
	FinishedGarbageBytes    int64 // See getReclaimableBytes.
	// These also follow the number of replaced rows, where that suggests more garbage.
	TalliedLiveBytes, TalliedFinishedGarbageBytes int64
}

// getReclaimableBytes returns the whole pages among the garbage of one file. A copy of its rows would have an unused end too.
func getReclaimableBytes(garbageBytes int64) int64 { return garbageBytes / PageBytes * PageBytes }

// addFile adds the share of file, multiplied by sign.
func (t *Totals) addFile(file *File, sign int64) {
	if file.state == fileRetired {
		return
	}
	totalBytes := file.getBytes()
	garbageBytes := min(file.garbageBytes, totalBytes)
	talliedBytes := max(totalBytes-file.tally.estimateLiveBytes(), garbageBytes)
	t.LiveBytes += sign * (totalBytes - garbageBytes)
	t.GarbageBytes += sign * garbageBytes
	t.TalliedLiveBytes += sign * (totalBytes - talliedBytes)
	if file.state == fileFinished {
		t.FinishedGarbageBytes += sign * getReclaimableBytes(garbageBytes)
		t.TalliedFinishedGarbageBytes += sign * getReclaimableBytes(talliedBytes)
	}
}

// updateFile keeps the totals current while update changes the size, the estimates or the state of file. The caller holds the mutex.
func (r *Files) updateFile(file *File, update func()) {
	r.totals.addFile(file, -1)
	update()
	r.totals.addFile(file, 1)
}

// GetTotals takes constant time.
func (r *Files) GetTotals() Totals {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	totals := r.totals
	totals.FileCount = int64(len(r.files) - len(r.retiredFiles))
	return totals
}

// MeasureGarbage returns the share of the files of usages in Totals.GarbageBytes, as of now.
func (r *Files) MeasureGarbage(usages []*Usage) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var totals Totals
	for _, usage := range usages {
		totals.addFile(usage.File, 1)
	}
	return totals.GarbageBytes
}
