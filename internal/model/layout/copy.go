package layout

import "encoding/json"

// copyHeader precedes the fields of a Topology in a node's copy. The release 67b5aa4f neither sets nor reads it.
type copyHeader struct {
	IsUncorroborated bool `json:"uncorroborated,omitzero"`
}

// EncodeCopy is Encode for another node or a command. Unless a quorum has corroborated t, its groups may be from a history
// that the cluster has given up.
func (t *Topology) EncodeCopy(isCorroborated bool) []byte {
	return encodeJSON(struct {
		copyHeader
		*Topology
	}{copyHeader{!isCorroborated}, t})
}

// DecodeCopy reads the result of EncodeCopy.
func DecodeCopy(encoded []byte) (t *Topology, isCorroborated bool, err error) {
	var header copyHeader
	if t, err = DecodeTopology(encoded); err == nil {
		err = json.Unmarshal(encoded, &header)
	}
	return t, !header.IsUncorroborated, err
}
