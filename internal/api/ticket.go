package api

import (
	"net/http"

	"github.com/lacuna-archive/lacuna/internal/inventory/keeper"
	"github.com/lacuna-archive/lacuna/wire"
)

func (s *server) giveTicket(w http.ResponseWriter, r *http.Request) error {
	if err := noParameters(r); err != nil {
		return err
	}
	ticket, err := s.Keeper.NewTicket(r.Context())
	if err != nil {
		return err
	}
	w.Header().Set("Cache-Control", "no-store")
	return writeJSON(w, http.StatusOK, wire.Ticket{Ticket: ticket.String()})
}

// ticketed moves a request's ticket, if it has one, from its parameters to its context.
func ticketed(serve endpoint) endpoint {
	return func(w http.ResponseWriter, r *http.Request) error {
		params, err := urlParameters(r)
		if err != nil {
			return err
		}
		if len(params["ticket"]) != 1 { // the endpoint refuses several
			return serve(w, r)
		}
		ticket, err := keeper.ParseTicket(params.Get("ticket"))
		if err != nil {
			return err
		}
		params.Del("ticket")
		r = r.Clone(keeper.WithTicket(r.Context(), ticket))
		r.URL.RawQuery = params.Encode()
		return serve(w, r)
	}
}
