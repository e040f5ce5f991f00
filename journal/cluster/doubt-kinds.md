# A doubt has a kind

Whether replicas could give up cold segments, an era or a whole recovery depended on the English sentence in the shard's last doubt. The same constants were shown to operators, so rewording a message would have changed what stored maps allowed.
That had happened once, harmlessly: the sentence for a recovery was reworded before 0.3.0, after which `status` no longer knew the older form.

## Decision

`Doubt` has a `Kind`, and an `Era`, and the code decides by those alone. The sentences are now only the kinds' stored form, in the codec, and a test pins their bytes. `Explain` gives the words for an operator, and may differ from them.
An unknown sentence is a plain loss, which lets nothing be given up.

## Options

| option | drawback |
| --- | --- |
| A new field for the kind | Release 0.3.3 drops a field that it does not know, and would then compute another sum for the same map. During the roll, control would take each such member's map for a fork |
| That field from cluster version 6 on | Two stored forms, and the sentences must be read for good anyway |
