package schema

const (
	// DefaultPageSize is also the largest page that counts as a shopper's read. A larger one is a scan.
	DefaultPageSize = 100
	// MaxBatchSize is the most checkouts in one batch.
	MaxBatchSize = 1000
)

// PeekLimit returns the Limit of an encoded request for a list, and 0 for any other request.
func PeekLimit(encoded []byte) int {
	if operation := PeekOperation(encoded); (operation < ListOrders || operation > ListEvents) && operation != Export && operation != ListHolds {
		return 0
	}
	return decodeLimit(encoded)
}

// decodeLimit is separate, so that the compiler can inline PeekLimit.
func decodeLimit(encoded []byte) int {
	var request Request
	_ = request.Decode(encoded) // The group reports a malformed request.
	return request.Limit
}
