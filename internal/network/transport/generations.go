package transport

import (
	"encoding/binary"
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// Replacing a node's machine raises the node's generation. Three rules keep the old machine out of every quorum that
// could conflict with one of the new machine's, whichever nodes have been told (journal/decisions/topology/node-replacement.md):
//
//   - A node neither sends to nor accepts from a generation below the highest that it knows. A peer's generation is that
//     of its certificate and, for a spare that has replaced a member, of its binding.
//   - It announces its table on each connection ahead of all data that was produced after a change. Relays do the same.
//   - It saves an announced table before it processes the data that follows.

// generationEntrySize is that of a node ID (2 bytes) and its generation (8), both little-endian.
const generationEntrySize = 10

// generationTable holds the highest known generation of each node. It is immutable, so its address identifies it.
type generationTable struct {
	byNode layout.Generations
	// encoded omits the nodes of generation 0.
	encoded []byte
}

func newGenerationTable(byNode layout.Generations) *generationTable {
	table := &generationTable{byNode: byNode}
	for id, generation := range byNode {
		if generation > 0 {
			table.encoded = binary.LittleEndian.AppendUint16(table.encoded, uint16(id))
			table.encoded = binary.LittleEndian.AppendUint64(table.encoded, uint64(generation))
		}
	}
	return table
}

// decodeGenerations keeps the nodes that this one does not know yet, so that it fences their earlier machines once it does.
func decodeGenerations(encoded []byte) (byNode layout.Generations, err error) {
	if len(encoded)%generationEntrySize != 0 {
		return nil, fmt.Errorf("generation table size %d is not a multiple of %d", len(encoded), generationEntrySize)
	}
	for entry := range slices.Chunk(encoded, generationEntrySize) {
		id := int(binary.LittleEndian.Uint16(entry))
		if id < len(byNode) {
			return nil, fmt.Errorf("generation table names node %d after node %d", id, len(byNode)-1)
		}
		byNode = append(byNode, make(layout.Generations, id-len(byNode))...)
		byNode = append(byNode, layout.Generation(binary.LittleEndian.Uint64(entry[2:])))
	}
	return byNode, nil
}

// ListGenerations returns the highest known generation of each node. Any goroutine may call it.
func (t *Transport) ListGenerations() layout.Generations {
	return slices.Clone(t.generations.Load().byNode)
}

// RaiseGenerations adopts each of generations that exceeds the known one. It adopts none if SaveGenerations fails.
func (t *Transport) RaiseGenerations(generations layout.Generations) error {
	// Known generations must not wait for a stalled save of others.
	if t.generations.Load().byNode.Covers(generations) {
		return nil
	}
	t.generationMutex.Lock()
	defer t.generationMutex.Unlock()
	known := t.generations.Load().byNode
	if known.Covers(generations) {
		return nil
	}
	raised := known.Merge(generations)
	if save := t.options.SaveGenerations; save != nil {
		if err := save(raised); err != nil {
			return fmt.Errorf("save the node generations: %w", err)
		}
	}
	table := newGenerationTable(raised)
	t.generations.Store(table)
	t.options.Loop.Post(t.refreshAddresses)
	for id, p := range t.getDirectory() {
		if node := layout.NodeID(id); raised.Get(node) != known.Get(node) {
			t.options.Logger.Info("a node was replaced; its earlier machines are refused", "peer", p.Name, "generation", raised[id])
		}
	}
	_, wasReplaced := known.FindSuccessor(t.self.Node, t.self.Generation)
	if err := t.checkGeneration(table, t.self); err != nil && !wasReplaced && t.options.OnReplaced != nil {
		t.options.OnReplaced(err)
	}
	return nil
}

// adoptGenerations processes a peer's announcement.
func (t *Transport) adoptGenerations(encoded []byte) error {
	announced, err := decodeGenerations(encoded)
	if err != nil {
		return err
	}
	return t.RaiseGenerations(announced)
}

// checkGeneration returns an error if table shows that one of machines has been replaced.
func (t *Transport) checkGeneration(table *generationTable, machines ...machine) error {
	for _, m := range machines {
		if current, isFenced := table.byNode.FindSuccessor(m.Node, m.Generation); isFenced {
			return fmt.Errorf("generation %v of node %s was replaced by generation %v", m.Generation, t.getDirectory()[m.Node].Name, current)
		}
	}
	return nil
}

// checkConfiguredGeneration refuses a certificate that only this node's cluster file retires. No peer learns of that.
func (t *Transport) checkConfiguredGeneration(subject machine) error {
	configured := layout.Generation(t.getDirectory()[subject.Node].AddressGeneration)
	if subject.Generation < configured && t.checkGeneration(t.generations.Load(), subject) == nil {
		return incompatibilityError(fmt.Sprintf("certificate has generation %v, but this node's cluster.toml has %v", subject.Generation, configured))
	}
	return nil
}
