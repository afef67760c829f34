package storage

// GetBackgroundRate returns the bytes per second that all background work shares. It never blocks on the disk.
func (s *Storage) GetBackgroundRate() float64 { return s.disk.Pacer.GetRate() }
