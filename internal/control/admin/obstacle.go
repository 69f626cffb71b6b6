package admin

// Obstacle says why this controller doesn't vote, or returns "" if it does. Call it on the controller's loop.
func (s *Service) Obstacle() string { return s.self().Obstacle() }
