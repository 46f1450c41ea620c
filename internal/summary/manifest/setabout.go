package manifest

import "tidewater/internal/model/about"

// SetAbout replaces Config.About, from the next version on.
func (p *Publisher) SetAbout(a about.About) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cfg.About = a
}
