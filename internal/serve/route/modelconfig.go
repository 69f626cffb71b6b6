package route

import (
	"slices"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/modelconfig"
)

// Config fetches a version's configuration, as modelconfig.Fetcher.Get does.
func (r *Router) Config(key uint64, done func(stated string, ok bool)) {
	if r.configs == nil {
		r.configs = modelconfig.NewFetcher(r.env, r.askConfig)
	}
	r.configs.Get(key, done)
}

// askConfig asks one of the dispatchers that have named the version.
func (r *Router) askConfig(key uint64, attempt int) {
	var having []*link
	for _, l := range r.links {
		answers := l.live && l.greeted && !l.excepted()
		if answers && slices.ContainsFunc(l.models, func(m wire.Model) bool { return m.Key() == key }) {
			having = append(having, l)
		}
	}
	if len(having) > 0 {
		wire.ModelConfig{Key: key}.Send(having[attempt%len(having)].conn, wire.KindAskConfig)
	}
}

func (r *Router) hearConfig(body []byte) error {
	var m wire.ModelConfig
	err := m.Parse(body)
	if err == nil && r.configs != nil {
		r.configs.Hear(m)
	}
	return err
}
