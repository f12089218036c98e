package eventloop

const (
	// maxTransferSize bounds what one connection reads, or encrypts and writes, in one iteration.
	maxTransferSize = 256 << 10
	// MaxReadSize is the most input that a Handler gets at once.
	MaxReadSize = maxTransferSize
	// maxPooledBytes bounds the unused output buffers of one Loop.
	maxPooledBytes = 8 << 20
)

// bufferPool has a Loop's scratch space, so that an idle connection holds no buffer.
type bufferPool struct {
	received, decrypted, encrypted []byte
	outputs                        [][]byte
	pooledBytes                    int
}

func (p *bufferPool) allocateScratch() {
	if p.received == nil {
		p.received, p.decrypted = make([]byte, maxTransferSize), make([]byte, maxTransferSize)
	}
}

// takeOutput returns an empty buffer, or nil.
func (p *bufferPool) takeOutput() (buffer []byte) {
	if last := len(p.outputs) - 1; last >= 0 {
		buffer = p.outputs[last]
		p.outputs[last], p.outputs = nil, p.outputs[:last]
		p.pooledBytes -= cap(buffer)
	}
	return buffer
}

func (p *bufferPool) releaseOutput(buffer []byte) {
	if cap(buffer) > 0 && p.pooledBytes+cap(buffer) <= maxPooledBytes {
		p.outputs = append(p.outputs, buffer[:0])
		p.pooledBytes += cap(buffer)
	}
}
