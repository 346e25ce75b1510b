package client

import (
	"sync"

	"github.com/lacuna-archive/lacuna/wire"
)

// Receipt is an archive's signed word on how far it had come; see [wire.Receipt].
type Receipt = wire.Receipt

// heldReceipt is the latest that a client has been given.
type heldReceipt struct {
	mu     sync.Mutex
	latest Receipt
}

func (h *heldReceipt) renew(sent, got Receipt) {
	if got == "" {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.latest = h.latest.Next(sent, got)
}

// Receipt returns the latest receipt, which goes with each write and declaration. Nodes that were put back on old
// disks learn so from it. A producer that keeps its counters on disk should keep this too.
func (c *Client) Receipt() Receipt {
	c.receipt.mu.Lock()
	defer c.receipt.mu.Unlock()
	return c.receipt.latest
}

// HoldReceipt gives a new client the receipt of an earlier run.
func (c *Client) HoldReceipt(r Receipt) { c.receipt.renew("", r) }
