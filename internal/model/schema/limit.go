package schema

// PeekLimit returns the Limit of an encoded request for a list, and 0 for any other request.
func PeekLimit(encoded []byte) int {
	if operation := PeekOperation(encoded); (operation < ListOrders || operation > ListEvents) && operation != Export {
		return 0
	}
	var request Request
	_ = request.Decode(encoded) // The group reports a malformed request.
	return request.Limit
}
