package history

// Taken is the Reason of a Library hold that was never sent, because its client saw one of its seats taken.
const Taken = "taken"

// Bits returns the Result of a SEATMAP, which is an Int for each byte.
func Bits(reply []byte) (result []Item) {
	for _, b := range reply {
		result = append(result, Int(int64(b)))
	}
	return result
}
