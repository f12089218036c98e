package backup

import "sync"

// Progress is that of a running backup or restore. Any goroutine may read it.
type Progress struct {
	mutex     sync.Mutex
	itemCount int64
	// fractions has the completed share of each task.
	fractions map[any]float64
}

// Get returns the number of copied items, and an estimate of the completed share.
func (p *Progress) Get() (itemCount int64, fraction float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, taskFraction := range p.fractions {
		fraction += taskFraction / float64(len(p.fractions))
	}
	return p.itemCount, fraction
}

func (p *Progress) reset() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.itemCount, p.fractions = 0, nil
}

func (p *Progress) addItems(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.itemCount += int64(count)
}

func (p *Progress) update(task any, newItemCount int, fraction float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.fractions == nil {
		p.fractions = map[any]float64{}
	}
	p.itemCount, p.fractions[task] = p.itemCount+int64(newItemCount), fraction
}
