package txn

import "github.com/forestamp/forestamp/internal/codec"

// The canonical encoding of a request defines its digest, which stored results
// hold, so it must never change. Format 1 also sent and logged it.

// AppendRequest appends the canonical encoding of request to data.
func AppendRequest(data []byte, request *Request) []byte {
	encoder := codec.NewEncoder(data)
	request.code(&encoder)
	return encoder.Data
}

// ParseRequest is the inverse of AppendRequest. request then aliases body.
func ParseRequest(request *Request, body []byte) error {
	decoder := codec.NewDecoder(body)
	request.code(&decoder)
	return decoder.Finish()
}

// DecodeRequest parses and validates the canonical encoding of a user's request.
func DecodeRequest(request *Request, body []byte) error {
	if err := ParseRequest(request, body); err != nil {
		return err
	}
	if err := request.validateFields(UserAccess); err != nil {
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
		case IntegerAtLeast, IntegerAtMost, CommitBefore, CommitNotBefore, CountAtMost:
			codec.Varint(c, &condition.Integer)
		}
	}
	codec.Length(c, &r.Operations)
	for i := range r.Operations {
		operation := &r.Operations[i]
		operation.codeKind(c)
		codec.String(c, &operation.Key)
		switch operation.Kind {
		case Scan:
			codec.String(c, &operation.Target)
			codec.Uvarint(c, &operation.Limit)
		case DeletePrefix:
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

// optionsFlag is added to the kind of an operation that has options, so all others keep their encoding.
const optionsFlag OperationKind = 0x40

func (o *Operation) codeKind(c *codec.Coder) {
	kind := o.Kind
	if o.HasOptions() {
		kind |= optionsFlag
	}
	if codec.Uvarint(c, &kind); c.IsDecoding() {
		o.Kind = kind &^ optionsFlag
	}
	if kind&optionsFlag != 0 {
		codec.Bool(c, &o.Reverse)
		codec.Bool(c, &o.KeysOnly)
		codec.Bool(c, &o.AppendPosition)
		codec.String(c, &o.EndBefore)
	}
}
