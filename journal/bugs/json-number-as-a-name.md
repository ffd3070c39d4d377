# The JSON name `1.10` created "1.1"

**Found by** an independent model tester of the API and the command, in release 0.3.0.

**Cause.** A field's parser gets a JSON number as text, printed from its binary value. That keeps the spelling only of an integer.

**Fix.** `FieldReader` refuses any other number where the parser yields text, an identity or an address. Rates such as `1.5e6` still parse. YAML keeps every scalar as text.

**Test.** `StoredSettingsTest.NumberWithAFractionIsNotTakenForText`.
