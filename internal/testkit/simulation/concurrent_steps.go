package simulation

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/node"
)

// concurrentStep is a call of node.Node.Step that another goroutine may make. Nothing reads its outputs before
// a fixed simulated time, and roles share no mutable memory, so a run does not depend on when or where it happens.
type concurrentStep struct {
	body      func()
	isClaimed atomic.Bool
	isDone    atomic.Bool
	done      sync.WaitGroup
	failure   string // The panic of body, with its stack.
}

// getStepQueue returns the queue of the workers, which all runs of the program share.
var getStepQueue = sync.OnceValue(func() chan *concurrentStep {
	const capacity = 4096
	queue := make(chan *concurrentStep, capacity)
	for range runtime.GOMAXPROCS(0) - 1 {
		go func() {
			for step := range queue {
				step.runOnce()
			}
		}()
	}
	return queue
})

func startConcurrentStep(body func()) *concurrentStep {
	step := &concurrentStep{body: body}
	step.done.Add(1)
	select {
	case getStepQueue() <- step:
	default: // waitUntilDone runs it.
	}
	return step
}

func (s *concurrentStep) runOnce() {
	if s.isClaimed.Swap(true) {
		return
	}
	defer func() {
		if failure := recover(); failure != nil {
			s.failure = fmt.Sprintf("%v\n%s", failure, debug.Stack())
		}
		s.body = nil
		s.isDone.Store(true)
		s.done.Done()
	}()
	s.body()
}

// waitUntilDone runs s unless a worker does, and other steps while it waits. It repeats a panic of s.
func (s *concurrentStep) waitUntilDone() {
	for s.runOnce(); !s.isDone.Load(); {
		select {
		case other := <-getStepQueue():
			other.runOnce()
		default:
			s.done.Wait()
		}
	}
	if s.failure != "" {
		panic(s.failure)
	}
}

// simulatedNode is a node.Node with the latest concurrent step of each role.
type simulatedNode struct {
	*node.Node
	steps [protocol.RoleCount]*concurrentStep
}

// GetStatus waits for the steps in progress.
func (n *simulatedNode) GetStatus() node.Status {
	for _, step := range n.steps {
		if step != nil {
			step.waitUntilDone()
		}
	}
	return n.Node.GetStatus()
}
