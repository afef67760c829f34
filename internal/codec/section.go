package codec

import "encoding/binary"

const sectionLengthBytes = 4

// Section is a length-prefixed sequence of values, to whose end a later release may add more.
// A decoder skips the values that it does not know, and takes those that are absent as zero.
// The length has a fixed width, so an encoder fills it in without moving the values.
type Section struct {
	start        int    // Of the values, in an encoder's output.
	rest         []byte // A decoder's input after the section.
	wasInSection bool
}

// StartSection begins a section, which EndSection must end. Sections may nest.
func (c *Coder) StartSection() Section {
	if !c.decoding {
		c.Data = binary.LittleEndian.AppendUint32(c.Data, 0)
		return Section{start: len(c.Data)}
	}
	var values []byte
	if length := c.TakeBytes(sectionLengthBytes); length != nil {
		values = c.TakeBytes(int(binary.LittleEndian.Uint32(length)))
	}
	section := Section{rest: c.Data, wasInSection: c.inSection}
	c.Data, c.inSection = values, true
	return section
}

// EndSection follows the last value of section.
func (c *Coder) EndSection(section Section) {
	if !c.decoding {
		binary.LittleEndian.PutUint32(c.Data[section.start-sectionLengthBytes:], uint32(len(c.Data)-section.start))
	} else if c.err == nil {
		c.Data, c.inSection = section.rest, section.wasInSection
	}
}

func (c *Coder) isAbsent() bool { return c.inSection && len(c.Data) == 0 }
