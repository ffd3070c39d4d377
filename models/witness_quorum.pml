/*
 * One tenure's ledger on real quorums, while its owner changes the witness set. It checks what
 * successor.pml assumes of a ledger: all readers and the owner agree on one successor, and a reader
 * gets every counter that the owner commits, before or after.
 *
 * Nothing is assumed of the store: each of three claimants asks any witnesses of either set at any time,
 * and any witness is told to free the ledger at any time. The old set has witnesses 0 to 2, and the
 * new one has 1 to 3. A crash is a process that takes no more steps.
 * Each MUTANT_* flag removes one rule.
 */
#define WITNESS_COUNT 4
#define NONE 0
#define OLD_SET 7
#define NEW_SET 14
#define BIT(position) (1 << (position))
#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1))
#define HAS_QUORUM(mask, set) (COUNT((mask) & (set)) >= 2)
#define MAX(first, second) ((first) > (second) -> (first) : (second))

/* The sets whose seal quorums a reader needs. Every update carries the owner's stage. */
#define OLD 0
#define JOINT 1
#define NEW 2

/* The owner, and the witnesses that have acknowledged each of its changes. */
byte stage = OLD, named_successor;
bit counter;
byte joint_acknowledgements, name_acknowledgements, counter_acknowledgements;

byte stored_stage[WITNESS_COUNT], stored_successor[WITNESS_COUNT];
bit stored_counter[WITNESS_COUNT];
bit has_second_claimant;
byte holders = OLD_SET, sealed, freed, name_holders;

/* What has taken effect. */
byte chosen_successor;
bit is_counter_used, has_reader_missed_counter;

hidden byte witness, read_stage, read_counter, voters, read_set, votes, first_vote;

#ifdef MUTANT_NO_JOINT_QUORUM
#define IS_COMMITTED(mask) HAS_QUORUM(mask, (stage == NEW -> NEW_SET : OLD_SET))
#else
#define IS_COMMITTED(mask) \
  ((stage == NEW || HAS_QUORUM(mask, OLD_SET)) && (stage == OLD || HAS_QUORUM(mask, NEW_SET)))
#endif
#ifdef MUTANT_OLD_SET_NOT_RETIRED
#define CAN_LEAVE_JOINT HAS_QUORUM(joint_acknowledgements, NEW_SET)
#else
#define CAN_LEAVE_JOINT IS_COMMITTED(joint_acknowledgements)
#endif
#ifdef MUTANT_FREED_WITNESS_ANSWERS
#define ACCEPTS_UPDATE(w) (!(sealed & BIT(w)))
#else
#define ACCEPTS_UPDATE(w) (!((sealed | freed) & BIT(w)))
#endif
#ifdef MUTANT_ONE_VOTE_SUFFICES
#define HAS_VOTES(set) ((voters & (set)) != 0)
#else
#define HAS_VOTES(set) HAS_QUORUM(voters, set)
#endif
#ifdef MUTANT_ONE_SET_SUFFICES
#define IS_ELECTED (read_stage == JOINT -> (HAS_VOTES(OLD_SET) || HAS_VOTES(NEW_SET)) : \
  HAS_VOTES((read_stage == NEW -> NEW_SET : OLD_SET)))
#else
#define IS_ELECTED ((read_stage == NEW || HAS_VOTES(OLD_SET)) && (read_stage == OLD || HAS_VOTES(NEW_SET)))
#endif
#ifdef MUTANT_VOTE_TWICE
#define CAN_VOTE(w) true
#else
#define CAN_VOTE(w) (stored_successor[w] == NONE)
#endif

#ifdef MUTANT_SPLIT_OF_TWO_VOTES
#define IS_SPLIT (read_stage != JOINT && COUNT(votes) >= 2)
#else
#define IS_SPLIT (read_stage != JOINT && COUNT(votes) == 3)
#endif

#define CHOOSE(successor) assert(chosen_successor == NONE || chosen_successor == successor); chosen_successor = successor

inline accept_update(w) { holders = holders | BIT(w); stored_stage[w] = stage }

/* The answers of sealed witnesses no longer change, so a claimant reads any subset in one step. */
inline read_answers(mask, claimant) {
  read_stage = OLD; read_counter = 0; voters = 0;
  for (witness : 0 .. WITNESS_COUNT - 1) {
    if
    :: mask & sealed & holders & BIT(witness) ->
       read_stage = MAX(read_stage, stored_stage[witness]);
       read_counter = read_counter | stored_counter[witness];
       voters = voters | (stored_successor[witness] == claimant -> BIT(witness) : 0)
    :: else
    fi
  }
  /* If the three members name three successors, the owner's choice wins, or else the first member's. */
  read_set = (read_stage == NEW -> NEW_SET : OLD_SET); votes = 0; first_vote = NONE;
  for (witness : 0 .. WITNESS_COUNT - 1) {
    if
    :: mask & sealed & holders & read_set & BIT(witness) ->
       votes = votes | BIT(stored_successor[witness]);
       first_vote = (first_vote == NONE || (name_holders & BIT(witness)) -> stored_successor[witness] : first_vote)
    :: else
    fi
  }
  if
  :: IS_ELECTED || (IS_SPLIT && first_vote == claimant) ->
     CHOOSE(claimant);
     has_reader_missed_counter = has_reader_missed_counter | !read_counter;
     assert(!(is_counter_used && has_reader_missed_counter))
  :: else
  fi
}

#define READ(mask) d_step { read_answers(mask, 1) } :: d_step { read_answers(mask, 2) } :: d_step { read_answers(mask, 3) }
#define CLAIM(claimant) d_step { (claimant == 1 || !counter) -> sealed = sealed | BIT(w); \
  has_second_claimant = has_second_claimant | (claimant != 1); \
  stored_successor[w] = (CAN_VOTE(w) -> claimant : stored_successor[w]) }
#define IS_RECIPIENT(w) (ACCEPTS_UPDATE(w) && (stage != OLD || (OLD_SET & BIT(w))))

proctype Witness(byte w) {
end:
  do
  :: d_step { IS_RECIPIENT(w) -> accept_update(w) }
  :: d_step { IS_RECIPIENT(w) && counter -> accept_update(w); stored_counter[w] = 1;
       counter_acknowledgements = counter_acknowledgements | BIT(w) }
  :: d_step { IS_RECIPIENT(w) && named_successor != NONE -> accept_update(w); stored_successor[w] = named_successor;
       name_holders = name_holders | BIT(w); name_acknowledgements = name_acknowledgements | BIT(w) }
  /* The checkpoint that copies the ledger. */
  :: d_step { IS_RECIPIENT(w) && stage == JOINT -> accept_update(w);
       stored_counter[w] = counter; stored_successor[w] = named_successor;
       name_holders = name_holders | (named_successor << w);
       joint_acknowledgements = joint_acknowledgements | BIT(w) }
  /* One claimant suffices to miss the counter. */
  :: CLAIM(1) :: CLAIM(2) :: CLAIM(3)
  :: d_step { w == 1 -> freed = BIT(w); holders = holders & ~BIT(w);
       stored_stage[w] = OLD; stored_counter[w] = 0; stored_successor[w] = NONE }
  od
}

init {
  atomic { run Witness(0); run Witness(1); run Witness(2); run Witness(3) }
end:
  do
  /* The counter and the name do not affect each other, so each run changes only one. */
  :: d_step { named_successor == NONE && !has_second_claimant -> counter = 1 }
  :: d_step { !counter -> named_successor = 1 }
  :: d_step { IS_COMMITTED(counter_acknowledgements) -> is_counter_used = 1; assert(!has_reader_missed_counter) }
  :: d_step { IS_COMMITTED(name_acknowledgements) -> CHOOSE(named_successor) }
  :: d_step { stage == OLD -> stage = JOINT }
  :: d_step { stage == JOINT && CAN_LEAVE_JOINT -> stage = NEW; joint_acknowledgements = 0 }
  :: READ(3) :: READ(5) :: READ(6) :: READ(10) :: READ(12)
  :: READ(7) :: READ(11) :: READ(13) :: READ(14) :: READ(15)
  od
}
