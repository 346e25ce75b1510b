package marker

import "sync"

// Memory is a [Host] for tests, whose nodes are not processes. A new one is a machine that has just booted.
type Memory struct {
	mu      sync.Mutex
	markers map[string]*remembered
}

type remembered struct {
	cells  []Cell
	folder string
	taken  bool
}

func (h *Memory) take(name, folder string, cells int) (*Marker, string, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.markers == nil {
		h.markers = map[string]*remembered{}
	}
	r := h.markers[name]
	if r == nil {
		r = &remembered{cells: make([]Cell, cells)}
		h.markers[name] = r
	}
	if r.taken {
		r.cells[lifeCell].Note(0)
		return nil, "", ErrShared
	}
	before := r.folder
	r.folder, r.taken = folder, true
	return &Marker{r.cells, func() error {
		h.mu.Lock()
		defer h.mu.Unlock()
		r.taken = false
		return nil
	}}, before, nil
}
