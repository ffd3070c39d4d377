/*
 * An owner changes its witness set twice by itself, or abandons a change and tries again, while the
 * store still names the first set. A claimant must get every committed counter. If it reaches every
 * witness, it must also get a result, although it starts from the first set.
 *
 * A set has two witnesses, so one is a write quorum and both are the seal quorum. witness_quorum.pml
 * has sets of three, and the choice of a successor. Each MUTANT_* flag removes one rule.
 */
#define WITNESS_COUNT 4
#define MAX_VERSION 5
#define FIRST_SET 3
#define BIT(position) (1 << (position))
#define SETS(v) (current_set[v] | next_set[v])

/* The owner's authorities by version. Version 0 stands for none. */
byte version = 1, current_set[MAX_VERSION + 1], next_set[MAX_VERSION + 1];
bit counter;
byte copy_acknowledgements, counter_acknowledgements;
/* The version of the retirement that is on its way to each witness, or 0. */
byte sent_retirement[WITNESS_COUNT];

byte known_version[WITNESS_COUNT], counter_holders, sealed;
bit is_counter_used, has_reader_missed_counter;

hidden byte witness, latest_version, asked, iteration;

#define IS_COMMITTED(mask) (((mask) & current_set[version]) && (!next_set[version] || ((mask) & next_set[version])))
#define IS_OPEN(w) (!(sealed & BIT(w)))
#define IS_RECIPIENT(w) (IS_OPEN(w) && (SETS(version) & BIT(w)))
#ifdef MUTANT_UPDATE_WITHOUT_AUTHORITY
#define ACCEPTS_UPDATE(w) (IS_RECIPIENT(w) && known_version[w] != 0)
#else
#define ACCEPTS_UPDATE(w) (IS_RECIPIENT(w) && known_version[w] == version)
#endif
#ifdef MUTANT_LATE_RETIREMENT_FREES
#define ACCEPTS_RETIREMENT(w) true
#else
#define ACCEPTS_RETIREMENT(w) (known_version[w] <= sent_retirement[w])
#endif
#ifdef MUTANT_RETIREMENT_FORGETS_SETS
#define VERSION_AFTER_RETIREMENT(w) 0
#else
#define VERSION_AFTER_RETIREMENT(w) (known_version[w] > sent_retirement[w] -> known_version[w] : sent_retirement[w])
#endif
#ifdef MUTANT_LEAVES_BEFORE_COMMIT
#define CAN_ADOPT (copy_acknowledgements & next_set[version])
#else
#define CAN_ADOPT IS_COMMITTED(copy_acknowledgements)
#endif
#ifdef MUTANT_NAMED_SETS_NOT_ASKED
#define NAMED_SETS 0
#else
#define NAMED_SETS SETS(latest_version)
#endif

inline change_authority(current, next) {
  current_set[version + 1] = current; next_set[version + 1] = next; version++;
  for (witness : 0 .. WITNESS_COUNT - 1) {
    sent_retirement[witness] = (SETS(version - 1) & ~SETS(version) & BIT(witness) -> version : sent_retirement[witness])
  }
  copy_acknowledgements = 0;
  counter_acknowledgements = counter_acknowledgements & SETS(version)
}

inline find_latest_version(mask) {
  latest_version = 0;
  for (witness : 0 .. WITNESS_COUNT - 1) {
    latest_version = ((mask & BIT(witness)) && known_version[witness] > latest_version -> known_version[witness] : latest_version)
  }
}

/* A witness without a ledger names no successor, so it has no vote. */
#define VOTE(w) (known_version[w] != 0 -> BIT(w) : 0)
#define HAS_RESULT(mask) (latest_version != 0 && !(SETS(latest_version) & ~((mask) & (VOTE(0) | VOTE(1) | VOTE(2) | VOTE(3)))))

/* The answers of sealed witnesses no longer change, so a claimant reads them in one step. */
inline read_sealed_witnesses() {
  find_latest_version(sealed);
  has_reader_missed_counter = has_reader_missed_counter | (HAS_RESULT(sealed) && !(counter_holders & sealed));
  assert(!(is_counter_used && has_reader_missed_counter))
}

inline search_from_first_set() {
  asked = FIRST_SET;
  find_latest_version(asked);
  for (iteration : 1 .. 3) {
    asked = asked | NAMED_SETS;
    find_latest_version(asked)
  }
  assert(HAS_RESULT(asked))
}

proctype Witness(byte w) {
end:
  do
  :: d_step { IS_RECIPIENT(w) -> known_version[w] = version }
  :: d_step { ACCEPTS_UPDATE(w) && counter -> counter_holders = counter_holders | BIT(w);
       counter_acknowledgements = counter_acknowledgements | BIT(w) }
  /* An update that has overtaken its authority is applied, but not acknowledged. */
  :: d_step { IS_RECIPIENT(w) && counter -> counter_holders = counter_holders | BIT(w) }
  /* The checkpoint that copies the ledger. */
  :: d_step { ACCEPTS_UPDATE(w) && next_set[version] -> counter_holders = counter_holders | (counter << w);
       copy_acknowledgements = copy_acknowledgements | BIT(w) }
  :: d_step { IS_OPEN(w) && sent_retirement[w] ->
       if
       :: ACCEPTS_RETIREMENT(w) -> counter_holders = counter_holders & ~BIT(w); known_version[w] = VERSION_AFTER_RETIREMENT(w)
       :: else
       fi;
       sent_retirement[w] = 0 }
  :: d_step { IS_OPEN(w) -> sealed = sealed | BIT(w); read_sealed_witnesses() }
  od
}

/* The joint quorum starts only after every member of the next set has answered. */
#define HAS_ANSWERED(set) (!((set) & ~(VOTE(0) | VOTE(1) | VOTE(2) | VOTE(3))))
#define CAN_START(set) (version < MAX_VERSION && !next_set[version] && current_set[version] != (set) && HAS_ANSWERED(set))

init {
  atomic {
    current_set[1] = FIRST_SET; known_version[0] = 1; known_version[1] = 1; known_version[2] = 1; known_version[3] = 1;
    run Witness(0); run Witness(1); run Witness(2); run Witness(3)
  }
end:
  do
  :: counter = 1
  :: d_step { IS_COMMITTED(counter_acknowledgements) -> is_counter_used = 1; assert(!has_reader_missed_counter) }
  :: d_step { CAN_START(6) -> change_authority(current_set[version], 6) }
  :: d_step { CAN_START(12) -> change_authority(current_set[version], 12) }
  :: d_step { version < MAX_VERSION && next_set[version] -> change_authority(current_set[version], 0) }
  :: d_step { version < MAX_VERSION && next_set[version] && CAN_ADOPT -> change_authority(next_set[version], 0) }
  :: d_step { sealed == 15 -> search_from_first_set() }
  od
}
