//! Chooses the blocks that stay within a flash budget, given their values.

use std::collections::BTreeSet;

use crate::key::{BlockId, Scope};

/// Beyond this share of the budget, a household's blocks displace no published template.
const PRIVATE_BUDGET_SHARE: f64 = 0.5;

#[derive(Clone, Copy, Debug)]
pub struct ValuedBlock {
    pub id: BlockId,
    pub size_bytes: u64,
    pub value: f64,
    /// Not on flash yet.
    pub is_offered: bool,
}

/// Least valuable first. Of equal blocks the last goes first, because a prefix needs its front.
pub fn sort_by_value(blocks: &mut [ValuedBlock]) {
    blocks.sort_by(|left, right| {
        let get_end = |block: &ValuedBlock| block.id.token_range().end;
        (left.value.total_cmp(&right.value)).then(get_end(right).cmp(&get_end(left)))
    });
}

/// Ranks the private blocks beyond their share of `budget_bytes` below all blocks with a value for
/// which `is_published` holds. Pinned blocks, from [`f64::MAX`] on, do not count. Keeps `blocks` sorted.
pub fn demote_excess_private_blocks(
    blocks: &mut [ValuedBlock],
    budget_bytes: u64,
    is_published: impl Fn(&BlockId) -> bool,
) {
    let mut published =
        (blocks.iter()).filter(|block| block.value > 0.0 && is_published(&block.id));
    let Some(max_value) = published.next().map(|block| block.value / 2.0) else {
        return;
    };
    let (mut free_bytes, mut factor) = (PRIVATE_BUDGET_SHARE * budget_bytes as f64, 1.0_f64);
    for block in blocks.iter_mut().rev() {
        if block.id.scope == Scope::Private && block.value < f64::MAX {
            free_bytes -= block.size_bytes as f64;
            if free_bytes < 0.0 {
                factor = factor.min(max_value / block.value);
                block.value *= factor;
            }
        }
    }
    sort_by_value(blocks);
}

/// Returns the stored blocks to evict and the offered ones to refuse.
pub fn select_victims(mut blocks: Vec<ValuedBlock>, budget_bytes: u64) -> Vec<ValuedBlock> {
    sort_by_value(&mut blocks);
    let mut used_bytes: u64 = blocks.iter().map(|block| block.size_bytes).sum();
    let mut victim_count = 0;
    while used_bytes > budget_bytes {
        used_bytes -= blocks[victim_count].size_bytes;
        victim_count += 1;
    }
    list_necessary_victims(&blocks[..victim_count], used_bytes, budget_bytes)
}

/// A refused block may have made earlier evictions unnecessary. `used_bytes` excludes all `victims`.
fn list_necessary_victims(
    victims: &[ValuedBlock],
    mut used_bytes: u64,
    budget_bytes: u64,
) -> Vec<ValuedBlock> {
    let is_victim = |block: &&ValuedBlock| {
        let fits = !block.is_offered && used_bytes + block.size_bytes <= budget_bytes;
        used_bytes += if fits { block.size_bytes } else { 0 };
        !fits
    };
    victims.iter().rev().filter(is_victim).copied().collect()
}

/// Like [`select_victims`], but an offered block for which `is_one_off` holds displaces none for which
/// `is_popular` holds, unless its value is infinite. A long text would else outweigh any use count.
pub fn select_victims_with_protection(
    blocks: Vec<ValuedBlock>,
    budget_bytes: u64,
    is_one_off: impl Fn(&BlockId) -> bool,
    is_popular: impl Fn(&BlockId) -> bool,
) -> Vec<ValuedBlock> {
    let sum_sizes =
        |blocks: &[ValuedBlock]| blocks.iter().map(|block| block.size_bytes).sum::<u64>();
    let total_bytes = sum_sizes(&blocks);
    let (one_off_blocks, mut blocks): (Vec<_>, Vec<_>) =
        (blocks.into_iter()).partition(|block| block.is_offered && is_one_off(&block.id));
    let mut victims = select_victims(blocks.clone(), budget_bytes);
    let victim_keys: BTreeSet<_> = victims.iter().map(|block| block.id.key).collect();
    blocks.retain(|block| !victim_keys.contains(&block.id.key));
    for block in blocks.iter_mut().filter(|block| is_popular(&block.id)) {
        block.value = block.value.max(f64::MAX);
    }
    blocks.extend(one_off_blocks);
    victims.extend(select_victims(blocks, budget_bytes));
    list_necessary_victims(&victims, total_bytes - sum_sizes(&victims), budget_bytes)
}

/// The value of the most valuable of `sorted_blocks` that must go to free `needed_bytes`, or 0.
pub fn compute_price(sorted_blocks: &[ValuedBlock], needed_bytes: u64) -> f64 {
    let mut freed_bytes = 0;
    let is_evicted = |block: &&ValuedBlock| {
        freed_bytes += block.size_bytes;
        freed_bytes - block.size_bytes < needed_bytes
    };
    sorted_blocks
        .iter()
        .take_while(is_evicted)
        .last()
        .map_or(0.0, |block| block.value)
}

#[test]
fn refused_offer_evicts_nothing_and_an_admitted_one_the_least_valuable() {
    use crate::key::BlockKey;

    let create_block = |value: u32, size_bytes, is_offered| ValuedBlock {
        id: BlockId::derive(BlockKey::default(), 0, &[value], None),
        size_bytes,
        value: value.into(),
        is_offered,
    };
    let list_victim_values = |offered| {
        let blocks = vec![
            create_block(1, 10, false),
            create_block(5, 90, false),
            offered,
        ];
        Vec::from_iter(select_victims(blocks, 100).iter().map(|block| block.value))
    };
    assert_eq!(list_victim_values(create_block(3, 50, true)), [3.0]);
    assert_eq!(list_victim_values(create_block(3, 10, true)), [1.0]);
    assert_eq!(list_victim_values(create_block(9, 50, true)), [5.0]);
}

#[test]
fn offer_that_a_one_off_block_displaces_evicts_nothing() {
    let blocks =
        [(1, 10, false), (2, 95, true), (3, 50, true)].map(|(value, size_bytes, is_offered)| {
            ValuedBlock {
                id: BlockId::derive(crate::key::BlockKey::default(), 0, &[value], None),
                size_bytes,
                value: value.into(),
                is_offered,
            }
        });
    let victims =
        select_victims_with_protection(blocks.into(), 100, |id| *id == blocks[2].id, |_| false);
    assert_eq!(
        Vec::from_iter(victims.iter().map(|block| block.value)),
        [2.0]
    );
}
