package remote

import (
	"testing"

	"github.com/shardlight/shardlight/internal/testing/leaks"
)

func TestMain(m *testing.M) { leaks.Main(m) }
