package execution

import "github.com/forestamp/forestamp/internal/format/wire"

// earlyReports holds, in [start, end) of the Data of a wire.Reports, consecutive entries for an undelivered
// slot. They stay encoded, because the garbage collector would visit each report of a backlog.
type earlyReports struct {
	data       []byte
	start, end int
	route      wire.ReportRoute
}

// holdReport keeps the entry in [start, end) of data until the slot is delivered.
func (s *slotState) holdReport(data []byte, start, end int, route wire.ReportRoute) {
	if count := len(s.earlyReports); count > 0 {
		if last := &s.earlyReports[count-1]; &last.data[0] == &data[0] && last.end == start && last.route == route {
			last.end = end
			return
		}
	}
	s.earlyReports = append(s.earlyReports, earlyReports{data, start, end, route})
}

// handleEarlyReports follows the delivery of s.
func (e *Executor) handleEarlyReports(s *slotState) {
	for _, held := range s.earlyReports {
		for report := range e.listReceivedReports(held.data[held.start:held.end]) {
			e.handleReport(report, held.route)
		}
	}
	clear(s.earlyReports)
	s.earlyReports = s.earlyReports[:0]
}
