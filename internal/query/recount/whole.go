package recount

// AppendWhole appends a replica's word on whether some readings are all whole numbers.
func AppendWhole(b []byte, whole bool) []byte {
	if whole {
		return append(b, 1)
	}
	return append(b, 0)
}

// SaysWhole reads what [AppendWhole] wrote.
func SaysWhole(data []byte) bool { return len(data) == 1 && data[0] == 1 }
