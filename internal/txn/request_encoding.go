package txn

import "github.com/forestamp/forestamp/internal/codec"

// The canonical encoding of a request defines its digest, which stored results
// hold, so it must never change. Format 1 also sent and logged it.

// DecodeRequest parses and validates the canonical encoding into request, which then aliases body.
func DecodeRequest(request *Request, body []byte) error {
	decoder := codec.NewDecoder(body)
	request.code(&decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	if err := request.validateFields(); err != nil {
		return err
	}
	return nil
}

func (r *Request) code(c *codec.Coder) {
	codec.Array(c, r.ID[:])
	codec.Length(c, &r.Conditions)
	for i := range r.Conditions {
		condition := &r.Conditions[i]
		codec.Uvarint(c, &condition.Kind)
		codec.String(c, &condition.Key)
		switch condition.Kind {
		case ValueEquals:
			codec.Bytes(c, &condition.Value)
		case VersionEquals:
			codec.Uvarint(c, &condition.Version)
		case IntegerAtLeast, IntegerAtMost:
			codec.Varint(c, &condition.Integer)
		}
	}
	codec.Length(c, &r.Operations)
	for i := range r.Operations {
		operation := &r.Operations[i]
		codec.Uvarint(c, &operation.Kind)
		codec.String(c, &operation.Key)
		switch operation.Kind {
		case Scan:
			codec.String(c, &operation.Target)
			codec.Uvarint(c, &operation.Limit)
		case Put:
			codec.Bytes(c, &operation.Value)
		case Add:
			codec.Varint(c, &operation.Delta)
		case Move:
			codec.String(c, &operation.Target)
		}
	}
}
