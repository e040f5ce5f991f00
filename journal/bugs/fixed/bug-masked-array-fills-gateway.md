# A long array in a masked line filled a gateway

State: fixed

**Found by** an independent test of clients.

**How it showed.** Two records of 21 MiB, each with an address and an array of bytes, took a gateway to over 2 GiB.

**Cause.** The search for a secret's copies listed every element of every array.

**Fix.** Elements are read one at a time. Only those are kept that the mask finds, or that start with a word of the message.

**Test.** `TestALongArrayInAMaskedLineTakesLittleMemory` in `model/rules`.
