package history

import (
	"errors"
	"io"
	"os"
	"slices"
	"sync"
)

const (
	// blockBytes is the size at which a block of encoded calls is sealed.
	blockBytes = 1 << 20
	// maxQueuedBlockCount bounds the blocks that wait for a slow writer; Record
	// blocks at this bound.
	maxQueuedBlockCount = 64
)

// block is a sequence of encoded calls of one source: the unit of compression
// and of parallel decoding.
type block struct {
	source    *Source
	callCount int
	data      []byte    // Set if the block is in memory.
	location  *location // Set if the block is in a file.
}

// Recorder collects calls in a compact, pointer-free encoding in which values
// are replaced by digests. Its methods are safe for concurrent use.
type Recorder struct {
	source Source

	mutex    sync.Mutex
	current  block
	blocks   []block // The sealed blocks of an in-memory recorder.
	reserved []byte  // Memory for further blocks of an in-memory recorder.
	closed   bool

	queue    chan block  // The sealed blocks of a stream recorder.
	written  chan []byte // Their memory, for reuse.
	finished chan error
}

// NewRecorder returns a recorder that keeps its calls in memory, for Check.
func NewRecorder(source Source) *Recorder { return &Recorder{source: source} }

// NewStreamRecorder returns a recorder that compresses its calls and writes
// them to output in the background, for CheckFiles. The caller must call Close.
func NewStreamRecorder(source Source, output io.Writer) *Recorder {
	r := &Recorder{source: source, queue: make(chan block, maxQueuedBlockCount), written: make(chan []byte, maxQueuedBlockCount), finished: make(chan error, 1)}
	go func() { r.finished <- writeFile(output, source, r.visitQueuedBlocks) }()
	return r
}

func (r *Recorder) visitQueuedBlocks(yield func(block) bool) {
	for sealed := range r.queue {
		if !yield(sealed) {
			return
		}
		select {
		case r.written <- sealed.data[:0]:
		default:
		}
	}
}

// Reserve maps byteCount bytes for the later calls of an in-memory recorder.
// Otherwise Record takes their page faults, and delays all its callers meanwhile.
func (r *Recorder) Reserve(byteCount int) {
	if r.queue != nil {
		return
	}
	memory := make([]byte, byteCount)
	for offset := 0; offset < len(memory); offset += os.Getpagesize() {
		memory[offset] = 1
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reserved = memory
}

func (r *Recorder) allocateBlock() (data []byte) {
	if len(r.reserved) >= blockBytes {
		data, r.reserved = r.reserved[:0:blockBytes], r.reserved[blockBytes:]
		return data
	}
	select {
	case data = <-r.written:
		return data
	default:
		return make([]byte, 0, blockBytes)
	}
}

var scratchPool = sync.Pool{New: func() any { return new([]byte) }}

// Record adds a call and retains no reference to it. It panics after Close.
func (r *Recorder) Record(call Call) {
	scratch := scratchPool.Get().(*[]byte)
	defer scratchPool.Put(scratch)
	*scratch = appendCall((*scratch)[:0], &call)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.closed {
		panic("history: Record after Close")
	}
	if len(r.current.data)+len(*scratch) > blockBytes {
		r.sealBlock()
		r.current.data = r.allocateBlock()
	}
	r.current.data = append(r.current.data, *scratch...)
	r.current.callCount++
}

func (r *Recorder) sealBlock() {
	if r.current.callCount == 0 {
		return
	}
	r.current.source = &r.source
	if r.queue != nil {
		r.queue <- r.current
	} else {
		r.blocks = append(r.blocks, r.current)
	}
	r.current = block{}
}

// Close ends the recording. A stream recorder writes its remaining calls and
// the end marker, and returns the first write error; it does not close its
// output. Further calls of Close do nothing.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.closed {
		return nil
	}
	r.closed = true
	r.sealBlock()
	if r.queue == nil {
		return nil
	}
	close(r.queue)
	return <-r.finished
}

// Check checks the calls that an in-memory recorder holds so far. The error
// describes malformed input; a violation is in the Report.
func (r *Recorder) Check(options Options) (*Report, error) {
	if r.queue != nil {
		return nil, errors.New("a stream recorder retains no calls; use CheckFiles")
	}
	return checkBlocks(r.getBlocks(), options)
}

// Save writes the calls that an in-memory recorder holds so far as a history file.
func (r *Recorder) Save(output io.Writer) error {
	if r.queue != nil {
		return errors.New("a stream recorder retains no calls")
	}
	return writeFile(output, r.source, slices.Values(r.getBlocks()))
}

func (r *Recorder) getBlocks() []block {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sealBlock()
	return r.blocks[:len(r.blocks):len(r.blocks)]
}
