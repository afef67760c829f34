//go:build cgo

package storage

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>

// By default each thread gets an arena, and a block that is freed in one is of no
// use to the others, so the block cache can take five times its size. This runs
// before the Go runtime starts threads. MALLOC_ARENA_MAX takes precedence.
__attribute__((constructor)) static void limit_malloc_arenas(void) {
	if (getenv("MALLOC_ARENA_MAX") == NULL) {
		mallopt(M_ARENA_MAX, 1);
	}
}
#endif
*/
import "C"

// With cgo, Pebble allocates its block cache with malloc.
const isBlockCacheOnHeap = false
