package dispatch

// ReloadRoutes makes the next [Engine.LoadRoutes] read the route table again. It must run on the engine's executor.
func (e *Engine) ReloadRoutes() { e.resolver.isPrefetchDone.Store(false) }
