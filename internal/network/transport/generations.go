package transport

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// Replacing a node's machine raises the node's generation. Three rules keep the old machine out of every quorum that
// could conflict with one of the new machine's, whichever nodes have been told (journal/decisions/topology/node-replacement.md):
//
//   - A node neither sends to nor accepts from a generation below the highest that it knows. A peer's generation is that
//     of its certificate.
//   - It announces its table on each connection ahead of all data that was produced after a change. Relays do the same.
//   - It saves an announced table before it processes the data that follows.

// generationEntrySize is that of a node ID (2 bytes) and its generation (4), both little-endian.
const generationEntrySize = 6

// generationTable holds the highest known generation of each node. It is immutable, so its address identifies it.
type generationTable struct {
	byNode []uint32
	// encoded omits the nodes of generation 0.
	encoded []byte
}

func newGenerationTable(byNode []uint32) *generationTable {
	table := &generationTable{byNode: byNode}
	for id, generation := range byNode {
		if generation > 0 {
			table.encoded = binary.LittleEndian.AppendUint16(table.encoded, uint16(id))
			table.encoded = binary.LittleEndian.AppendUint32(table.encoded, generation)
		}
	}
	return table
}

func decodeGenerations(encoded []byte, nodeCount int) ([]uint32, error) {
	if len(encoded)%generationEntrySize != 0 {
		return nil, fmt.Errorf("generation table size %d is not a multiple of %d", len(encoded), generationEntrySize)
	}
	byNode := make([]uint32, nodeCount)
	for entry := range slices.Chunk(encoded, generationEntrySize) {
		id := int(binary.LittleEndian.Uint16(entry))
		if id >= nodeCount {
			return nil, fmt.Errorf("generation table names node %d, but the cluster has %d nodes", id, nodeCount)
		}
		byNode[id] = binary.LittleEndian.Uint32(entry[2:])
	}
	return byNode, nil
}

// ListGenerations returns the highest known generation of each node. Any goroutine may call it.
func (t *Transport) ListGenerations() []uint32 { return slices.Clone(t.generations.Load().byNode) }

// RaiseGenerations adopts each of generations, indexed by NodeID, that exceeds the known one. It adopts none if
// SaveGenerations fails.
func (t *Transport) RaiseGenerations(generations []uint32) error {
	t.generationMutex.Lock()
	defer t.generationMutex.Unlock()
	known := t.generations.Load().byNode
	raised := slices.Clone(known)
	for id, generation := range generations[:min(len(generations), len(raised))] {
		raised[id] = max(raised[id], generation)
	}
	if slices.Equal(raised, known) {
		return nil
	}
	if save := t.options.SaveGenerations; save != nil {
		if err := save(raised); err != nil {
			return fmt.Errorf("save the node generations: %w", err)
		}
	}
	table := newGenerationTable(raised)
	t.generations.Store(table)
	for id, p := range t.options.Peers {
		if raised[id] != known[id] {
			t.options.Logger.Info("a node was replaced; its earlier machines are refused", "peer", p.Name, "generation", raised[id])
		}
	}
	if self := t.options.Self; raised[self] != known[self] && t.options.OnReplaced != nil {
		t.options.OnReplaced(t.checkGeneration(table, t.self))
	}
	return nil
}

// adoptGenerations processes a peer's announcement.
func (t *Transport) adoptGenerations(encoded []byte) error {
	announced, err := decodeGenerations(encoded, len(t.peers))
	if err != nil {
		return err
	}
	// Known generations must not wait for a stalled save of others.
	if slices.EqualFunc(announced, t.generations.Load().byNode, func(a, known uint32) bool { return a <= known }) {
		return nil
	}
	return t.RaiseGenerations(announced)
}

// checkGeneration returns an error if table shows that one of machines has been replaced.
func (t *Transport) checkGeneration(table *generationTable, machines ...machine) error {
	for _, m := range machines {
		if current := table.byNode[m.Node]; m.Generation < current {
			return fmt.Errorf("generation %d of node %s was replaced by generation %d", m.Generation, t.options.Peers[m.Node].Name, current)
		}
	}
	return nil
}
