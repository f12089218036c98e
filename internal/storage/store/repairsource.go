package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// The first byte of each frame of a reply.
const (
	// errorFrame is followed by a message.
	errorFrame = iota
	// rowsFrame is followed by the highest index of its rows, and by keys and values.
	rowsFrame
	endFrame
	// damageFrame is followed by the fields of a sourceDamageError.
	damageFrame
	// historyFrame is followed by a result of History.EncodeAppliedPoint. It precedes the rows if the request has needsHistory.
	historyFrame
)

// repairRequest asks for at least the rows that were written after baseIndex, each as of an index from minIndex to maxIndex.
type repairRequest struct {
	table                         state.Table
	baseIndex, minIndex, maxIndex uint64
	keys                          sstable.KeyRange
	// isLatestRow asks for one row as of an exactly known index; see sendLatestRow.
	isLatestRow bool
	// needsHistory is encoded only if it is set, which needs cluster version 2.
	needsHistory bool
}

func (r *repairRequest) encode() []byte {
	buffer := appendUints(nil, uint64(r.table), r.baseIndex, r.minIndex, r.maxIndex)
	buffer = codec.AppendBool(codec.AppendBytes(codec.AppendBytes(buffer, r.keys.First), r.keys.Last), r.isLatestRow)
	if r.needsHistory {
		buffer = codec.AppendBool(buffer, true)
	}
	return buffer
}

func decodeRepairRequest(encoded []byte) (repairRequest, error) {
	reader := codec.NewReader(encoded)
	request := repairRequest{table: readTable(&reader), baseIndex: reader.ReadUint(), minIndex: reader.ReadUint(), maxIndex: reader.ReadUint()}
	request.keys = sstable.KeyRange{First: reader.ReadBytes(), Last: reader.ReadBytes()}
	request.isLatestRow = reader.ReadBool()
	request.needsHistory = reader.HasMore() && reader.ReadBool()
	return request, reader.Err()
}

// ErrCheckpointTooOld means that a request of a repair could succeed after the next checkpoint.
var ErrCheckpointTooOld = errors.New("the checkpoint is too old")

// ServeRepair answers one request of another replica's Repair, and sends it any error too.
func (t *tree) ServeRepair(stream io.ReadWriter) error {
	encoded, err := readFrame(stream)
	if err != nil {
		return err
	}
	request, err := decodeRepairRequest(encoded)
	if err == nil {
		err = t.sendRows(stream, &request)
	}
	if err != nil {
		_ = writeFrame(stream, encodeErrorFrame(err)) // The stream may be what failed.
		return err
	}
	return writeFrame(stream, []byte{endFrame})
}

func encodeErrorFrame(err error) []byte {
	frame := []byte{errorFrame}
	if damage, isDamage := errors.AsType[*sourceDamageError](err); isDamage {
		frame = codec.AppendUint(codec.AppendBytes([]byte{damageFrame}, damage.lastKey), damage.lastIndex)
	}
	return append(frame, err.Error()...)
}

func (t *tree) sendRows(stream io.Writer, request *repairRequest) error {
	v, err := t.acquireVersion(&t.current)
	if err != nil {
		return err
	}
	defer v.release()
	if request.isLatestRow {
		return t.sendLatestRow(stream, v, request)
	}
	files, newestIndex, err := selectRepairFiles(v, request)
	if err == nil {
		err = t.sendHistory(stream, request, max(request.minIndex, newestIndex))
	}
	if err != nil {
		return err
	}
	r := &reader{version: new(version), onWork: ignoreWork}
	r.version.ranges[request.table] = v.newRangeIndex(files)
	frame := codec.AppendUint([]byte{rowsFrame}, newestIndex)
	headerSize, order := len(frame), -1
	var writeError error
	scanError := r.scan(request.table, request.keys.First, func(key, value []byte) bool {
		order = bytes.Compare(key, request.keys.Last)
		if order <= 0 {
			frame = codec.AppendBytes(codec.AppendBytes(frame, key), value)
		}
		if order < 0 && len(frame) >= streamBufferSize {
			writeError = writeFrame(stream, frame)
			frame = frame[:headerSize]
		}
		return order < 0 && writeError == nil
	})
	if writeError == nil {
		writeError = writeFrame(stream, frame)
	}
	if lost, isLost := errors.AsType[*sstable.LostKeysError](scanError); isLost {
		damaged := files[slices.IndexFunc(files, func(f *file) bool { return f.File == lost.File })]
		scanError = &sourceDamageError{lost.FindLastKey(), damaged.lastIndex, lost.Error()}
	}
	return cmp.Or(writeError, scanError)
}

// selectRepairFiles returns the fewest files that answer request, and the highest index of their rows.
// A table's oldest files are together the table as of the baseIndex of the next one.
func selectRepairFiles(v *version, request *repairRequest) (files []*file, newestIndex uint64, err error) {
	if v.checkpoint.Index < request.minIndex {
		return nil, 0, fmt.Errorf("%w: index %d, expected at least %d", ErrCheckpointTooOld, v.checkpoint.Index, request.minIndex)
	}
	for _, f := range v.files[request.table] {
		if f.lastIndex > request.baseIndex && f.baseIndex < request.minIndex {
			files, newestIndex = append(files, f), max(newestIndex, f.newestIndex)
		}
	}
	if newestIndex > request.maxIndex {
		return nil, 0, fmt.Errorf("the rows are as of index %d, expected at most %d", newestIndex, request.maxIndex)
	}
	return files, newestIndex, nil
}
