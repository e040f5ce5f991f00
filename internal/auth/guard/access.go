package guard

import (
	"context"

	"github.com/shardlight/shardlight/internal/model/settings"
)

// Access returns the datasets that the client behind a context from Watch may read and write. The context ends if
// it loses one. This is the only place where searches and ingest learn that. Any other context allows nothing.
func Access(ctx context.Context) settings.Access { return PrincipalOf(ctx).Access }
