package history

import "fmt"

// valueRead is a constraint of a call on the value of a version.
type valueRead struct {
	keyReference
	writer     uint32 // The call that wrote the version, or noNode.
	value      symbolicValue
	constraint constraint
}

func (c *checker) checkRead(read *valueRead) error {
	if value := read.value; value.applyConstraint(read.constraint) {
		return nil
	}
	message := fmt.Sprintf("the result of the first call implies that the value %v, but the version that it read has %v", read.constraint, read.value)
	return c.newKeyViolation(KindValue, read.keyReference, message, read.call, read.writer)
}

// checkMovedValues checks the reads of values that came from another key. It
// requires an acyclic graph, so that every chain of moves has a beginning.
func (c *checker) checkMovedValues() error {
	var chain []*symbolicValue
	for i := range c.outputs {
		for j := range c.outputs[i].movedReads {
			read := &c.outputs[i].movedReads[j]
			for value := &read.value; value.variable != 0; value = &c.movedValues[value.variable] {
				chain = append(chain, value)
			}
			for ; len(chain) > 0; chain = chain[:len(chain)-1] {
				value := chain[len(chain)-1]
				source := &c.movedValues[value.variable]
				value.copyUnknownParts(source.value, source.known)
				value.variable = 0
			}
			if err := c.checkRead(read); err != nil {
				return err
			}
		}
	}
	return nil
}
