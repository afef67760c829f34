package storage

// measureTree returns the size of the files at and below path. It skips those that are deleted meanwhile.
func (g *guardedFS) measureTree(path string) (byteCount int64) {
	info, err := g.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := g.List(path)
	for _, name := range names {
		byteCount += g.measureTree(g.PathJoin(path, name))
	}
	return byteCount
}
