package api

import (
	"net/http"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/wire"
)

func (s *server) listSites(w http.ResponseWriter, r *http.Request) error {
	if err := noParameters(r); err != nil {
		return err
	}
	sites, caller := s.Node.Sites(r.Context()), callerOf(r)
	sites.Sites = slices.DeleteFunc(sites.Sites, func(site wire.SiteContact) bool { return !caller.CanRead(site.Site) })
	if !caller.ReadsAll() {
		sites.Backup = 0
	}
	return writeJSON(w, http.StatusOK, sites)
}

func (s *server) why(w http.ResponseWriter, r *http.Request) error {
	v, now, err := s.questionParameters(w, r)
	if err != nil {
		return err
	}
	selection, err := wire.ParseSelection(v, now)
	if err != nil {
		return err
	}
	selection.Match, err = s.withOwnLabels(r, selection)
	if err != nil {
		return err
	}
	why, err := s.Queries.Why(r.Context(), asker(r), selection, s.Node.Sites(r.Context()))
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, why)
}

func (s *server) noteBackup(w http.ResponseWriter, _ *http.Request) error {
	s.Contacts.BackedUp()
	return writeJSON(w, http.StatusOK, struct{}{})
}

// hearing returns a write's test of the sites for which it may write, which also notes those as heard.
func (s *server) hearing(r *http.Request) func(site string) bool {
	caller := callerOf(r)
	if producer := wire.ParseIntroduction(r.Header.Get(wire.ProducerHeader)); caller.CanWrite(producer.Site) && s.hasSite(producer.Site) {
		s.Contacts.Introduced(producer)
	}
	return func(site string) bool {
		allowed := caller.CanWrite(site)
		if allowed {
			s.Contacts.Heard(site)
		}
		return allowed
	}
}

func (s *server) hasSite(site string) bool { return s.Keeper.Current().HasSite(site) }

// noteToken notes it if a request is a producer's, and its token is of no use at its site. The request need not be authorized.
func (s *server) noteToken(r *http.Request, refusal error) {
	header := r.Header.Get(wire.ProducerHeader)
	if header == "" && refusal == nil {
		return
	}
	token, known := auth.Presented(s.Keeper, r)
	var sites []string
	if header != "" {
		sites = []string{wire.ParseIntroduction(header).Site}
	} else if token.Role == inventory.Write {
		sites = token.Sites
	}
	for _, site := range sites {
		why := ""
		switch unauthorized := wire.HasCode(refusal, wire.CodeUnauthorized); {
		case unauthorized && known:
			why = "the token is revoked or has expired"
		case unauthorized:
			why = "the token is missing or unknown"
		case known && token.Role != inventory.Admin && (token.Role != inventory.Write || !slices.Contains(token.Sites, site)):
			why = "the token may not write for the site"
		}
		if why != "" && s.hasSite(site) {
			s.Contacts.Refused(site, why)
		}
	}
}
