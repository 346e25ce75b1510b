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
	// last came with the last acknowledgement, even if it names no later revision.
	last Receipt
}

func (h *heldReceipt) renew(sent, got Receipt) {
	if got == "" {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.latest, h.last = h.latest.Next(sent, got), got
}

// LastBreak returns the [wire.Receipt.Break] of the last acknowledgement. Nodes cannot tell a power cut from a return to old
// disks, so a producer that keeps readings which were saved before that time should look for holes.
func (c *Client) LastBreak() (unixMilli int64) {
	c.receipt.mu.Lock()
	defer c.receipt.mu.Unlock()
	return c.receipt.last.Break()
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
