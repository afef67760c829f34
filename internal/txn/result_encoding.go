package txn

import "github.com/forestamp/forestamp/internal/codec"

// DecodeResult parses the output of Evaluation.EncodeResult for the same plan.
func DecodeResult(plan *Plan, data []byte) (*Result, error) {
	result := &Result{Versions: make([]KeyVersion, len(plan.Keys))}
	for i := range plan.Keys {
		result.Versions[i].Key = plan.Keys[i].Key
	}
	decoder := codec.NewDecoder(data)
	result.code(&decoder, plan)
	return result, decoder.Finish()
}

// code omits everything that plan determines, because every write request's
// result is stored.
func (r *Result) code(c *codec.Coder, plan *Plan) {
	codec.Uvarint(c, &r.Failure)
	codec.Uvarint(c, &r.FailedIndex)
	var previous uint64
	for i := range r.Versions {
		codeVersion(c, &r.Versions[i].Before, &previous)
	}
	for i := 0; r.IsCommitted() && !plan.ReadOnly && i < len(r.Versions); i++ {
		codeVersion(c, &r.Versions[i].After, &previous)
	}
	for i := 0; c.IsDecoding() && (!r.IsCommitted() || plan.ReadOnly) && i < len(r.Versions); i++ {
		r.Versions[i].After = r.Versions[i].Before
	}
	if !r.IsCommitted() {
		return
	}
	if c.IsDecoding() {
		r.Operations = make([]OperationResult, len(plan.Operations))
	}
	for i := range r.Operations {
		switch output := &r.Operations[i]; plan.Operations[i].Kind {
		case Get:
			codec.Bool(c, &output.Found)
			codec.Bytes(c, &output.Value)
		case Add:
			codec.Varint(c, &output.Integer)
		case Scan:
			scan := ScanResult{Rows: output.Rows, More: output.More}
			scan.code(c)
			output.Rows, output.More = scan.Rows, scan.More
		}
	}
}

// codeVersion codes 0 as 0, and any other version by its distance from the
// previous such version, which is small for keys written in one slot.
func codeVersion(c *codec.Coder, version, previous *uint64) {
	var delta int64
	if *version != 0 {
		if delta = int64(*version - *previous); delta >= 0 {
			delta++
		}
	}
	codec.Varint(c, &delta)
	if delta == 0 {
		return
	}
	if delta > 0 {
		delta--
	}
	*previous += uint64(delta)
	*version = *previous
}
