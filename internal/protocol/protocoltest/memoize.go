package protocoltest

// MemoizeFunction returns a function that calls compute once for each key.
func MemoizeFunction[Key comparable, Value any](compute func(Key) Value) func(Key) Value {
	cache := make(map[Key]Value)
	return func(key Key) Value {
		value, ok := cache[key]
		if !ok {
			value = compute(key)
			cache[key] = value
		}
		return value
	}
}
