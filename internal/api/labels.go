package api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/wire"
)

// listLabels lists the labels that machines have. Given the match and by of a question, it refuses
// a label there that none has, unless its metric has series, which may have any. The commands and the page ask it first, to catch typing mistakes.
func (s *server) listLabels(w http.ResponseWriter, r *http.Request) error {
	v, err := formParameters(w, r)
	if err != nil {
		return err
	}
	if err := wire.CheckParameters(v, "metric", "match", "by"); err != nil {
		return err
	}
	held := s.Account.Open(r.Context(), asker(r))
	defer held.Release()
	matchers, err := s.Queries.ParseMatchers(r.Context(), asker(r), v.Get("match"), held)
	if err != nil {
		return err
	}
	sites, limited := query.SitesOf(r.Context())
	for _, site := range matchers.NamedSites() {
		if limited && !slices.Contains(sites, site) {
			return query.ErrOtherSite(site)
		}
	}
	if err := held.Grow(r.Context(), catalog.ParseMemory(len(v.Get("by")))); err != nil {
		return err
	}
	used := strings.Fields(strings.ReplaceAll(v.Get("by"), ",", " "))
	for _, m := range matchers {
		used = append(used, m.Name)
	}
	series := s.hasSeries(r, v.Get("metric"))
	if series {
		used = nil
	}
	known, err := s.knownLabels(r, used)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, struct {
		Labels []string `json:"labels"`
		Series bool     `json:"series,omitzero"`
	}{known, series})
}

func (s *server) hasSeries(r *http.Request, metric string) bool {
	return metric != "" && slices.ContainsFunc(s.Keeper.Current().SelectTargets(metric, nil), func(in catalog.Selected) bool {
		return callerOf(r).CanRead(in.Slice.Site)
	})
}

// knownLabels returns the labels of the machines that a caller may see, if those include the ones that it uses.
func (s *server) knownLabels(r *http.Request, used []string) ([]string, error) {
	// A question's labels may pass on any inventory, so that the check costs no barrier.
	known := s.Keeper.Current().LabelNames(callerOf(r).CanRead)
	if len(used) == 0 || catalog.CheckLabels(used, known) != nil {
		snapshot, err := s.Keeper.Refresh(r.Context())
		if err != nil {
			return nil, err
		}
		known = snapshot.LabelNames(callerOf(r).CanRead)
	}
	return known, catalog.CheckLabels(used, known)
}
