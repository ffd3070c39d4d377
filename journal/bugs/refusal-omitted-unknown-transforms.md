# A refusal showed an allowed offer

**Found by** an independent model tester of devices, in release 0.3.0.

**Symptom and cause.** A proposal with a transform type that the gateway lacks, such as an additional key exchange of RFC 9370, must be refused. The event
printed only the known types, so the offer looked allowed.

**Fix.** The parser keeps the unknown types, and the text has `unsupported_transform_type_6` for each.

**Test.** `NegotiationTest.RefusalNamesAnUnknownTransformType`.
