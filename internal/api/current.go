package api

import (
	"net/http"

	"github.com/lacuna-archive/lacuna/wire"
)

// currentOnRequest serves a view of the cluster, which needs no quorum, so that it works when an operator needs
// it most. A caller that will act on it says current=true, and the node then passes a barrier first.
func (s *server) currentOnRequest(serve endpoint) endpoint {
	return func(w http.ResponseWriter, r *http.Request) error {
		params, err := urlParameters(r)
		if err == nil {
			err = wire.CheckParameters(params, "current")
		}
		switch current := params.Get("current"); {
		case err != nil, current == "", current == "false":
		case current != "true":
			err = wire.Invalidf("current is %.40q: give true or false", current)
		default:
			err = s.joined(s.refresh)(w, r)
		}
		if err != nil {
			return err
		}
		return serve(w, r)
	}
}

func (s *server) refresh(_ http.ResponseWriter, r *http.Request) error {
	_, err := s.Keeper.Refresh(r.Context())
	if s.Keeper.Removed() { // its peers no longer answer it, and whoever follows the removal is to see it end
		return nil
	}
	return err
}
