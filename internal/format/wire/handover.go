package wire

// HandoverAck tells a node that its neighbor has broadcast or dropped the batch for Group that it had handed over,
// or has relayed that batch and the earlier ones.
type HandoverAck struct {
	Ref
	Group int
}

func (*HandoverAck) getKind() messageKind { return kindHandoverAck }

func (m *HandoverAck) code(c *coder) {
	m.Ref.code(c)
	c.codeGroup(&m.Group)
}
