package history

const (
	// Sick: one machine was slow or half cut off. The Jobs that began meanwhile were to take Limit at most.
	Sick Kind = "sick"
	// Job: a page was asked for through the Go client, which knew every gateway. What says why it was not complete, if it was not.
	Job Kind = "job"
	// SwiftWrites: 99.9% of the writes had to be saved, and 99% within Limit.
	SwiftWrites Kind = "swift-writes"
)
