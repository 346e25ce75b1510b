package api

import (
	"net/http"

	"github.com/lacuna-archive/lacuna/wire"
)

// honourReceipt refuses a request while some producer's receipt shows that the nodes are on old disks.
func (s *server) honourReceipt(r *http.Request) error {
	return s.Keeper.Honour(r.Context(), wire.Receipt(r.Header.Get(wire.ReceiptHeader)))
}

// giveReceipt goes with the acknowledgement of a write or a declaration.
func (s *server) giveReceipt(w http.ResponseWriter) {
	if receipt := s.Keeper.Receipt(); receipt != "" {
		w.Header().Set(wire.ReceiptHeader, string(receipt))
	}
}
