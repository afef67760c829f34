package history

import (
	"errors"
	"io"
)

const minCallBytes = 21

func checkBlocks([]block, Options) (*Report, error) { return nil, errors.ErrUnsupported }

func readJSONLines(io.Reader, string) ([]block, error) { return nil, errors.ErrUnsupported }
