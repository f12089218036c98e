package reconcile

import (
	"slices"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// CommitDigest summarizes a set of commits, in any order. Both sides of a stream replicate one of their shared commits. The
// two differ only by those that the participant still has as reservations, unless one side was rolled back.
type CommitDigest struct{ Count, Checksum uint64 }

// AddAttempt counts a commit. Attempts of format 1 are omitted, because each replica applied a different part of them without a digest.
func (d *CommitDigest) AddAttempt(id schema.AttemptID) {
	if !id.IsFromFormat1() {
		var key [schema.AttemptKeySize]byte
		d.addHash(xxh3.Hash(id.AppendKey(key[:0])))
	}
}

func (d *CommitDigest) addHash(hash uint64) { d.Count, d.Checksum = d.Count+1, d.Checksum+hash }

// Append appends the encoding of d.
func (d CommitDigest) Append(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, d.Count), d.Checksum)
}

// ReadCommitDigest reads a value written by CommitDigest.Append.
func ReadCommitDigest(reader *codec.Reader) CommitDigest {
	return CommitDigest{Count: reader.ReadUint(), Checksum: reader.ReadUint()}
}

// PeerDigests has a CommitDigest for every group ID. It depends on no layout, so groups can be added and retired.
type PeerDigests struct{ byGroup []CommitDigest }

// GetDigest returns the digest of peer. The result is valid until the next call.
func (p *PeerDigests) GetDigest(peer layout.GroupID) *CommitDigest {
	if missingCount := int(peer) + 1 - len(p.byGroup); missingCount > 0 {
		p.byGroup = append(p.byGroup, make([]CommitDigest, missingCount)...)
	}
	return &p.byGroup[peer]
}

// Append appends the encoding of p, which omits empty digests.
func (p *PeerDigests) Append(buffer []byte) []byte {
	isEmpty := func(digest CommitDigest) bool { return digest == CommitDigest{} }
	buffer = codec.AppendUint(buffer, uint64(len(slices.DeleteFunc(slices.Clone(p.byGroup), isEmpty))))
	for peer, digest := range p.byGroup {
		if !isEmpty(digest) {
			buffer = digest.Append(codec.AppendUint(buffer, uint64(peer)))
		}
	}
	return buffer
}

// ReadPeerDigests reads a value written by PeerDigests.Append.
func ReadPeerDigests(reader *codec.Reader) (p PeerDigests) {
	for range reader.ReadCount() {
		peer := layout.GroupID(reader.ReadUint())
		*p.GetDigest(peer) = ReadCommitDigest(reader)
	}
	return p
}
