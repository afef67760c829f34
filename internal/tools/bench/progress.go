package bench

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// Progress shows what a benchmark is doing: one line per step, and on a
// terminal also a bar for the long steps.
type Progress struct {
	output     io.Writer
	isTerminal bool
	started    time.Time
}

// NewProgress returns a Progress that writes to output.
func NewProgress(output io.Writer) *Progress {
	file, isFile := output.(*os.File)
	return &Progress{output: output, isTerminal: isFile && term.IsTerminal(int(file.Fd())), started: time.Now()}
}

// Printf writes a line that starts with the elapsed time.
func (p *Progress) Printf(format string, arguments ...any) {
	_, _ = fmt.Fprintf(p.output, "[%5.1f s] %s\n", time.Since(p.started).Seconds(), fmt.Sprintf(format, arguments...))
}

func (p *Progress) newBar(total int64) *progressbar.ProgressBar {
	return progressbar.NewOptions64(max(total, 1), progressbar.OptionSetWriter(p.output), progressbar.OptionSetVisibility(p.isTerminal),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionSetWidth(30), progressbar.OptionClearOnFinish())
}
